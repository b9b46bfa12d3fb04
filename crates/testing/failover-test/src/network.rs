//! A switch in user space between the TUN interfaces of the machines. It has no route to anything else.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use parking_lot::RwLock;
use rustix::event::{PollFd, PollFlags, poll};

use crate::node_set::{CLIENT_INDEX, NodeSet};
use crate::power::PowerSupply;

pub const TUN_PATH: &str = "/dev/net/tun";
const INTERFACE_NAME: &str = "eth0";
const MTU_BYTES: usize = 9000;
const SUBNET: [u8; 3] = [10, 99, 0];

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

#[derive(Default)]
struct Routes {
    interfaces: Vec<Option<Arc<File>>>,
    /// The packets from the first set of a pair to the second are lost.
    blocked_links: Vec<(NodeSet, NodeSet)>,
}

pub struct Switch {
    power: Arc<PowerSupply>,
    routes: RwLock<Routes>,
}

/// Dropping it disconnects the machine. None of its packets is delivered afterwards.
pub struct Port {
    switch: Arc<Switch>,
    index: usize,
    /// Closing it ends the forwarding thread.
    _stop_pipe: PipeWriter,
}

impl Switch {
    pub fn new(power: Arc<PowerSupply>) -> Arc<Self> {
        let routes = Routes { interfaces: vec![None; CLIENT_INDEX + 1], ..Routes::default() };
        Arc::new(Self { power, routes: RwLock::new(routes) })
    }

    /// Creates the interface of machine `index` in the network namespace of the calling thread.
    pub fn connect_machine(self: &Arc<Self>, index: usize) -> io::Result<Port> {
        let (interface, (stop_reader, stop_writer)) = (Arc::new(create_interface()?), io::pipe()?);
        self.routes.write().interfaces[index] = Some(interface.clone());
        let switch = self.clone();
        std::thread::Builder::new()
            .name("switch".into())
            .spawn(move || switch.forward_packets(index, &interface, &stop_reader))?;
        Ok(Port { switch: self.clone(), index, _stop_pipe: stop_writer })
    }

    pub fn set_blocked_links(&self, links: Vec<(NodeSet, NodeSet)>) {
        self.routes.write().blocked_links = links;
    }

    fn forward_packets(&self, source: usize, interface: &Arc<File>, stop_pipe: &PipeReader) {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            while let Ok(length) = (&**interface).read(&mut buffer) {
                self.forward_packet(source, interface, &buffer[..length]);
            }
            let mut descriptors =
                [PollFd::new(interface, PollFlags::IN), PollFd::new(stop_pipe, PollFlags::IN)];
            // It fails only if a signal interrupts it.
            let _ = poll(&mut descriptors, None);
            if !descriptors[1].revents().is_empty() {
                return;
            }
        }
    }

    fn forward_packet(&self, source: usize, interface: &Arc<File>, packet: &[u8]) {
        let Some(destination) = find_destination(packet) else { return };
        let (routes, unpowered) = (self.routes.read(), self.power.get_unpowered_nodes());
        let is_connected =
            routes.interfaces[source].as_ref().is_some_and(|other| Arc::ptr_eq(other, interface));
        let is_blocked = (routes.blocked_links.iter()).any(|(senders, receivers)| {
            senders.contains(source) && receivers.contains(destination)
        });
        if is_connected
            && !is_blocked
            && !unpowered.contains(source)
            && !unpowered.contains(destination)
            && let Some(receiver) = &routes.interfaces[destination]
        {
            // An interface that is still down loses the packet.
            let _ = (&**receiver).write(packet);
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.switch.routes.write().interfaces[self.index] = None;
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
