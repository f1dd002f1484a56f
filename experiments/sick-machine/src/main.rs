//! A switch that delays packets between TUN devices, for kernels that have no netem.
//!
//! Its arguments are the devices' inherited descriptors. The Nth, from 0, has the address
//! 10.9.0.(N+1). Each line of input, `FROM TO MICROSECONDS`, sets a delay. A negative one cuts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{Read, Write, stdin};
use std::os::fd::FromRawFd;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{env, process, thread};

/// The last byte of an IPv4 packet's destination.
const HOST_BYTE: usize = 19;
const POLL: Duration = Duration::from_micros(250);

/// When it is due, the device that it goes to, and its bytes.
type Packet = (Instant, usize, Vec<u8>);

fn main() {
    // SAFETY: the parent passes each descriptor once, and nothing else here owns it.
    let open = |arg: String| unsafe { File::from_raw_fd(arg.parse().expect("a descriptor")) };
    let devices: Vec<File> = env::args().skip(1).map(open).collect();
    let row = |_| devices.iter().map(|_| AtomicI64::new(0)).collect();
    let delays: Vec<Vec<AtomicI64>> = devices.iter().map(row).collect();
    thread::scope(|scope| {
        for (device, delays) in devices.iter().zip(&delays) {
            let (sent, queue) = channel();
            scope.spawn(move || take(device, delays, &sent));
            scope.spawn(|| deliver(queue, &devices));
        }
        for line in stdin().lines().map_while(Result::ok) {
            let numbers: Vec<i64> =
                line.split(' ').map(|it| it.parse().expect("a number")).collect();
            delays[numbers[0] as usize][numbers[1] as usize].store(numbers[2], Relaxed);
        }
        process::exit(0)
    })
}

fn take(mut device: &File, delays: &[AtomicI64], sent: &Sender<Packet>) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length) = device.read(&mut buffer) {
        let (is_ipv4, to) = (buffer[0] >> 4 == 4, usize::from(buffer[HOST_BYTE]).wrapping_sub(1));
        if let Some(delay) = delays.get(to).filter(|_| is_ipv4)
            && let Ok(micros) = delay.load(Relaxed).try_into()
        {
            let due = Instant::now() + Duration::from_micros(micros);
            _ = sent.send((due, to, buffer[..length].to_vec()));
        }
    }
}

/// It polls, because waking a thread for each packet would cost more than the nodes do.
fn deliver(queue: Receiver<Packet>, devices: &[File]) {
    let mut waiting = BinaryHeap::<Reverse<Packet>>::new();
    loop {
        waiting.extend(queue.try_iter().map(Reverse));
        while waiting.peek().is_some_and(|Reverse((due, ..))| *due <= Instant::now())
            && let Some(Reverse((_, to, bytes))) = waiting.pop()
        {
            _ = (&devices[to]).write(&bytes);
        }
        thread::sleep(POLL);
    }
}
