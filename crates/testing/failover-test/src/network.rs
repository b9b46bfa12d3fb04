//! A switch in user space between the TUN interfaces of the machines. It has no route to anything else.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use flushline_protocol::{
    ClientId, Delivery, Endpoint, NetworkFilter, NetworkRule, ReplicaId, ReplicaIndex, ShardId,
};
use parking_lot::{Mutex, RwLock};
use rustix::event::{PollFd, PollFlags, poll};

use crate::node_set::CLIENT_INDEX;
use crate::power::PowerSupply;

pub const TUN_PATH: &str = "/dev/net/tun";
const INTERFACE_NAME: &str = "eth0";
const MTU_BYTES: usize = 9000;
const SUBNET: [u8; 3] = [10, 99, 0];
/// Of one sender. Further packets that a rule delays are lost.
const MAX_DELAYED_PACKETS: usize = 8192;

/// To the rules of a campaign's faults, the nodes are the replicas of one shard.
pub fn get_replica_id(index: usize) -> ReplicaId {
    ReplicaId { shard: ShardId(0), index: ReplicaIndex(index as u8) }
}

fn get_endpoint(index: usize) -> Endpoint {
    match index {
        CLIENT_INDEX => Endpoint::Client(ClientId(0)),
        _ => Endpoint::Replica(get_replica_id(index)),
    }
}

pub fn get_address(index: usize) -> Ipv4Addr {
    Ipv4Addr::new(SUBNET[0], SUBNET[1], SUBNET[2], index as u8 + 1)
}

/// Returns the shell command that enables the interface of machine `index`.
pub fn build_interface_command(index: usize) -> String {
    let address = get_address(index);
    format!(
        "printf '%s\\n' 'address add {address}/24 dev {INTERFACE_NAME}' \
         'link set {INTERFACE_NAME} up mtu {MTU_BYTES} txqueuelen 4096' | ip -batch -"
    )
}

pub struct Switch {
    power: Arc<PowerSupply>,
    interfaces: RwLock<Vec<Option<Arc<File>>>>,
    filter: Mutex<NetworkFilter>,
}

/// Dropping it disconnects the machine. None of its packets is delivered afterwards.
pub struct Port {
    switch: Arc<Switch>,
    index: usize,
    /// Closing it ends the forwarding thread.
    _stop_pipe: PipeWriter,
}

impl Switch {
    pub fn new(power: Arc<PowerSupply>, seed: u64) -> Arc<Self> {
        let interfaces = RwLock::new(vec![None; CLIENT_INDEX + 1]);
        Arc::new(Self { power, interfaces, filter: Mutex::new(NetworkFilter::new(seed)) })
    }

    /// Creates the interface of machine `index` in the network namespace of the calling thread.
    pub fn connect_machine(self: &Arc<Self>, index: usize) -> io::Result<Port> {
        let (interface, (stop_reader, stop_writer)) = (Arc::new(create_interface()?), io::pipe()?);
        self.interfaces.write()[index] = Some(interface.clone());
        let switch = self.clone();
        std::thread::Builder::new()
            .name("switch".into())
            .spawn(move || switch.forward_packets(index, &interface, &stop_reader))?;
        Ok(Port { switch: self.clone(), index, _stop_pipe: stop_writer })
    }

    pub fn set_rules(&self, rules: Vec<NetworkRule>) {
        self.filter.lock().set_rules(rules);
    }

    pub fn has_affected_packet(&self, rule_id: u64) -> bool {
        self.filter.lock().effective_rule_ids().contains(&rule_id)
    }

    fn forward_packets(&self, source: usize, interface: &Arc<File>, stop_pipe: &PipeReader) {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        let (mut delayed_packets, mut numbers) = (BTreeMap::<_, Vec<u8>>::new(), 0u64..);
        loop {
            let now = Instant::now();
            for (_, packet) in delayed_packets.extract_if(..=(now, u64::MAX), |_, _| true) {
                self.deliver_packet(source, interface, &packet);
            }
            if let Ok(length) = (&**interface).read(&mut buffer) {
                let packet = &buffer[..length];
                let Some(destination) = find_destination(packet) else { continue };
                let [from, to] = [source, destination].map(get_endpoint);
                let delivery = self.filter.lock().filter_packet(from, to);
                let delays = match delivery {
                    Delivery::Immediate => {
                        self.deliver_packet(source, interface, packet);
                        continue;
                    }
                    Delivery::Dropped => continue,
                    Delivery::Delayed(delay) => &[delay][..],
                    Delivery::Duplicated(first, second) => &[first, second],
                };
                if delayed_packets.len() < MAX_DELAYED_PACKETS {
                    let keys = delays.iter().map(|&delay| now + delay).zip(&mut numbers);
                    delayed_packets.extend(keys.map(|key| (key, packet.to_vec())));
                }
                continue;
            }
            let mut descriptors =
                [PollFd::new(interface, PollFlags::IN), PollFd::new(stop_pipe, PollFlags::IN)];
            let next_time = delayed_packets.keys().next().map(|(time, _)| *time);
            let timeout = next_time.and_then(|time| (time - now).try_into().ok());
            // It fails only if a signal interrupts it.
            let _ = poll(&mut descriptors, timeout.as_ref());
            if !descriptors[1].revents().is_empty() {
                return;
            }
        }
    }

    fn deliver_packet(&self, source: usize, interface: &Arc<File>, packet: &[u8]) {
        let Some(destination) = find_destination(packet) else { return };
        let (interfaces, unpowered) = (self.interfaces.read(), self.power.get_unpowered_nodes());
        if interfaces[source].as_ref().is_some_and(|other| Arc::ptr_eq(other, interface))
            && !unpowered.contains(source)
            && !unpowered.contains(destination)
            && let Some(receiver) = &interfaces[destination]
        {
            // An interface that is still down loses the packet.
            let _ = (&**receiver).write(packet);
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.switch.interfaces.write()[self.index] = None;
    }
}

/// Returns the index of the machine to which an IPv4 packet is addressed.
fn find_destination(packet: &[u8]) -> Option<usize> {
    let (host, subnet) = packet.get(16..20).filter(|_| packet[0] >> 4 == 4)?.split_last()?;
    usize::from(*host).checked_sub(1).filter(|&index| subnet == SUBNET && index <= CLIENT_INDEX)
}

/// The interface exists for as long as the returned descriptor, which does not block.
#[expect(unsafe_code, reason = "neither rustix nor nix wraps TUNSETIFF")]
pub fn create_interface() -> io::Result<File> {
    let file = File::options().read(true).write(true).open(TUN_PATH)?;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru {
            ifru_flags: (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short,
        },
    };
    request.ifr_name.iter_mut().zip(INTERFACE_NAME.bytes()).for_each(|(to, from)| *to = from as _);
    // SAFETY: TUNSETIFF reads and writes one `ifreq`, and `request` outlives the call.
    if unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) } < 0 {
        return Err(io::Error::last_os_error());
    }
    rustix::io::ioctl_fionbio(&file, true)?;
    Ok(file)
}
