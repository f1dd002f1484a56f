use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use tokio::io::{AsyncReadExt, BufWriter, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::*;
use crate::frame::Splitter;

const PATIENCE: Duration = Duration::from_secs(60);

struct Link {
    outbox: Arc<Outbox>,
    traffic: Arc<Traffic>,
    task: JoinHandle<io::Result<Infallible>>,
    far_end: DuplexStream,
    frames: Splitter,
}

impl Link {
    /// Its socket has room for so many bytes. Like TLS, it takes some more until it is flushed.
    async fn with_room(bytes: usize) -> Self {
        let (outbox, traffic) = <(Arc<Outbox>, Arc<Traffic>)>::default();
        let ((near_end, far_end), (own, counts)) =
            (duplex(bytes), (outbox.clone(), traffic.clone()));
        let socket = BufWriter::with_capacity(100, near_end);
        let task = tokio::spawn(async move { own.write(socket, &counts).await });
        while outbox.idle.lock().is_none() {
            yield_now().await;
        }
        Self { outbox, traffic, task, far_end, frames: Splitter::default() }
    }

    fn send_here(&self, message: &impl Serialize) {
        assert!(self.outbox.push_quietly(Kind::Message, message));
        self.outbox.write_here(&self.traffic);
    }

    async fn receive<T: serde::de::DeserializeOwned>(&mut self) -> T {
        loop {
            if let Some(mut message) = self.frames.next().unwrap() {
                message.advance(1);
                return frame::decode(&message).unwrap();
            }
            timeout(PATIENCE, self.frames.fill(&mut self.far_end)).await.unwrap().unwrap();
        }
    }
}

#[tokio::test]
async fn a_short_message_leaves_without_the_task_and_a_long_one_waits_for_it() {
    let mut link = Link::with_room(1 << 20).await;
    let long = "x".repeat(DIRECT_BYTES);
    link.send_here(&"short");
    link.send_here(&long);
    assert_eq!(link.traffic.writes.load(Relaxed), 1, "the task has had no turn");
    assert_eq!([link.receive::<String>().await, link.receive().await], ["short", &long]);
}

#[tokio::test]
async fn the_task_finishes_a_write_that_found_no_room_wherever_it_stopped() {
    for length in 0..300 {
        let (mut link, message) = (Link::with_room(20).await, "x".repeat(length));
        link.send_here(&message);
        assert_eq!(link.receive::<String>().await, message);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_thread_s_messages_arrive_whole_and_in_order_whoever_writes_them() {
    const COUNT: usize = 3000;
    let mut link = Link::with_room(1000).await;
    for sender in 0..3 {
        let (outbox, traffic) = (link.outbox.clone(), link.traffic.clone());
        std::thread::spawn(move || {
            for number in 0..COUNT {
                let message = (sender, number, "x".repeat(number * 37 % 700));
                if number % 5 == sender {
                    outbox.push(Kind::Message, &message);
                } else {
                    outbox.push_quietly(Kind::Message, &message);
                    outbox.write_here(&traffic);
                }
                std::thread::sleep(Duration::from_micros(number as u64 % 50));
            }
        });
    }
    let mut expected = [0; 3];
    while expected != [COUNT; 3] {
        let (sender, number, text): (usize, usize, String) = link.receive().await;
        assert_eq!((number, text.len()), (expected[sender], number * 37 % 700));
        expected[sender] += 1;
    }
}

#[tokio::test]
async fn a_sender_s_failure_ends_the_connection() {
    let mut link = Link::with_room(100).await;
    link.far_end = duplex(1).0;
    link.send_here(&"lost");
    assert!(timeout(PATIENCE, link.task).await.unwrap().unwrap().is_err());
}

#[tokio::test]
async fn the_socket_closes_with_its_task_though_a_sender_keeps_the_outbox() {
    let mut link = Link::with_room(100).await;
    link.task.abort();
    assert_eq!(timeout(PATIENCE, link.far_end.read(&mut [0])).await.unwrap().unwrap(), 0);
    link.send_here(&"too late");
}
