"""Network namespaces that a user-space router connects through TUN devices, with a delay for each node. It needs no netem."""

import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import struct
import time

from reproducer import run_shell

SUBNET, OPERATOR_NODE, ABSENT_NODE = "10.9.0", 200, 250
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


class Router:
    """Node N has the address SUBNET.(N + 1), unless `aliases` gives it that of another node. OPERATOR_NODE is this namespace."""

    def __init__(self, nodes, aliases=None):
        self.aliases, self.descriptors = aliases or {}, {}
        # Added to each packet that the node sends or receives. A negative value drops it.
        self.delays_s = multiprocessing.RawArray("d", 256)
        # At index 256 * source + destination: the node that gets the packet instead, plus 1.
        self.redirections = multiprocessing.RawArray("B", 65536)
        run_shell("mount -t tmpfs tmpfs /run")
        for node in [*nodes, OPERATOR_NODE]:
            self.descriptors[node] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(self.descriptors[node], TUNSETIFF, struct.pack("16sH", b"tun%d" % node, IFF_TUN_NO_PI))
            ip = "ip"
            if node != OPERATOR_NODE:
                run_shell(f"ip netns add node{node}; ip link set tun{node} netns node{node}")
                ip = f"ip -n node{node}"
            run_shell(f"""{ip} link set lo up; {ip} link set tun{node} mtu 16000 txqueuelen 5000 up
                {ip} address add {SUBNET}.{self.aliases.get(node, node) + 1}/24 dev tun{node}""")
        multiprocessing.get_context("fork").Process(target=self.forward_packets, daemon=True).start()

    def build_prefix(self, node):
        return ["nsenter", f"--net=/run/netns/node{node}"]

    def set_partition(self, nodes):
        """Drops the packets between `nodes` and all others. It replaces the previous partition."""
        for source, destination in itertools.product(self.descriptors, repeat=2):
            is_cut = (source in nodes) != (destination in nodes)
            self.redirections[256 * source + destination] = ABSENT_NODE + 1 if is_cut else 0

    def forward_packets(self):
        sources, queue, sequence = {fd: node for node, fd in self.descriptors.items()}, [], itertools.count()
        while True:
            timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
            for descriptor in select.select(list(sources), [], [], timeout_s)[0]:
                packet, source = os.read(descriptor, 65536), sources[descriptor]
                if packet[0] >> 4 != 4 or packet[19] == 0:
                    continue
                destination = packet[19] - 1
                destination = (self.redirections[256 * source + destination] or destination + 1) - 1
                delays_s = [self.delays_s[source], self.delays_s[destination]]
                if destination in self.descriptors and min(delays_s) >= 0:
                    heapq.heappush(queue, (time.monotonic() + sum(delays_s), next(sequence), destination, packet))
            while queue and queue[0][0] <= time.monotonic():
                _, _, destination, packet = heapq.heappop(queue)
                os.write(self.descriptors[destination], packet)
