//! What one witness keeps, and what it vouches for, through restarts and faults of its disk.

use daybook_disk::{Disk, SimDisk};
use daybook_format::witness::{Chunk, Epoch, FromWitness, Life, Run, ToWitness};
use daybook_format::{ClusterId, LogId, Position, ProjectionId, Time, Timestamp, probe};
use daybook_witness::{Collection, Config, Opening, Stream, Witness};

const EPOCH: Epoch = Position::new(5);
const FILE_BYTES: usize = 2 << 10;
const CHUNK_BYTES: usize = 100;
const RINGS: [&str; 2] = ["witness-0", "witness-1"];

struct Machine {
    id: LogId,
    disk: SimDisk,
    memory: SimDisk,
    boot: u128,
    starts: u64,
    witness: Witness,
    /// The one that the stream names.
    named: Life,
}

fn open(id: LogId, disk: &SimDisk, memory: &SimDisk, boot: u128, draw: u64) -> Witness {
    let config = Config::new(ClusterId([7; 16]), id, boot, [draw; 2]);
    Witness::open(&Config { file_bytes: FILE_BYTES, ..config }, disk, memory).unwrap()
}

fn chunk(number: u64) -> Chunk {
    Chunk { opens_batch: true, bytes: vec![number as u8 + 1; CHUNK_BYTES].into() }
}

fn synced(end: u64) -> Option<FromWitness> {
    Some(FromWitness::Synced { epoch: EPOCH, end })
}

impl Machine {
    fn new() -> Self {
        let (disk, memory) = (SimDisk::new(1), SimDisk::new(2));
        let (id, witness) = (LogId(0), open(LogId(0), &disk, &memory, 0, 0));
        Self { id, disk, memory, boot: 0, starts: 0, named: witness.keeper().life(), witness }
    }

    fn restart(&mut self) -> Life {
        self.starts += 1;
        self.witness = open(self.id, &self.disk, &self.memory, self.boot, self.starts);
        self.witness.keeper().life()
    }

    fn lose_power(&mut self) -> Life {
        self.disk.lose_power();
        self.boot += 1;
        self.restart()
    }

    fn hear(&mut self, message: ToWitness) -> Option<FromWitness> {
        let reply = self.witness.hear(Time(0), ProjectionId(0), message).unwrap();
        let Some(job) = self.witness.next_job() else { return reply };
        assert_eq!(reply, None, "it answered before its sync");
        self.witness.finish(job.run()).unwrap().pop().map(|(_, reply)| reply)
    }

    fn append(&mut self, floor: u64, first: u64) -> Option<FromWitness> {
        let run = Run { epoch: EPOCH, floor, first, chunks: vec![chunk(first)] };
        self.hear(ToWitness::Append { life: self.named, run })
    }

    fn copy(&mut self, fence: bool) -> Vec<Chunk> {
        match self.hear(ToWitness::Collect { ask: 0, epoch: EPOCH, fence }) {
            Some(FromWitness::Copy { chunks, .. }) => chunks,
            other => panic!("{other:?} is no copy"),
        }
    }
}

#[test]
fn a_restarted_process_keeps_its_life_its_copy_and_its_fence() {
    let mut machine = Machine::new();
    assert_eq!(machine.append(0, 0), synced(1));
    assert_eq!(machine.restart(), machine.named);
    assert_eq!(machine.append(0, 1), synced(2));
    assert_eq!(machine.copy(true), [chunk(0), chunk(1)]);
    assert_eq!(machine.restart(), machine.named);
    assert_eq!(machine.append(0, 2), Some(FromWitness::Fenced { epoch: EPOCH }));
}

#[test]
fn after_a_reboot_it_has_its_copy_and_acknowledges_nothing() {
    let mut machine = Machine::new();
    for number in 0..100u64 {
        assert_eq!(machine.append(number.saturating_sub(2), number), synced(number + 1));
    }
    let life = machine.lose_power();
    assert!(life != machine.named && life.ring == machine.named.ring);
    assert_eq!(machine.append(97, 100), None);
    assert_eq!(machine.copy(false), [97, 98, 99].map(chunk));

    let (at, open) = (EPOCH, vec![(EPOCH, Some(machine.named))]);
    machine.hear(ToWitness::Census { at, open });
    assert!(!machine.witness.keeper().is_sound(at));
    machine.hear(ToWitness::Census { at: at.next(), open: Vec::new() });
    assert!(machine.witness.keeper().is_sound(at));
}

#[test]
fn an_old_damaged_or_empty_ring_counts_as_lost() {
    for fault in ["old", "damaged", "empty"] {
        let mut machine = Machine::new();
        let old = machine.disk.copy(0);
        assert_eq!(machine.append(0, 0), synced(1));
        match fault {
            "old" => machine.disk = old,
            "damaged" => assert!(machine.disk.flip_bit("witness-1", CHUNK_BYTES as u64, 0)),
            _ => machine.disk = SimDisk::new(0),
        }
        assert_ne!(machine.restart().ring, machine.named.ring, "{fault}");
    }
}

#[test]
fn after_a_reboot_a_ring_that_lacks_an_acknowledged_chunk_counts_as_lost() {
    for fault in ["gone", "emptied", "cut", "zeroed", "first frame", "later frame"] {
        let mut machine = Machine::new();
        machine.restart();
        (0..4).for_each(|number| assert_eq!(machine.append(0, number), synced(number + 1)));
        let (disk, name) = (&machine.disk, "witness-0");
        let bytes = disk.read(name).unwrap().unwrap();
        match fault {
            "gone" => disk.remove(name).and(disk.sync()).unwrap(),
            "emptied" => disk.replace(name, &[]).unwrap(),
            "cut" => disk.replace(name, &bytes[..2 * CHUNK_BYTES]).unwrap(),
            "zeroed" => disk.replace(name, &[0; FILE_BYTES]).unwrap(),
            "first frame" => assert!(disk.flip_bit(name, 0, 0)),
            _ => assert!(disk.flip_bit(name, 2 * CHUNK_BYTES as u64, 0)),
        }
        for _ in 0..2 {
            assert_ne!(machine.lose_power().ring, machine.named.ring, "{fault}");
        }
    }
}

#[test]
fn a_full_ring_takes_more_once_its_chunks_commit_and_can_still_be_fenced() {
    let mut machine = Machine::new();
    let held = (0..100).take_while(|&number| machine.append(0, number).is_some()).count() as u64;
    assert!((2..FILE_BYTES / CHUNK_BYTES).contains(&(held as usize)));
    assert_eq!(machine.append(1, held), synced(held + 1));
    assert_eq!(machine.copy(true), Vec::from_iter((1..=held).map(chunk)));
}

#[test]
fn what_a_failed_sync_had_is_written_again_before_it_is_acknowledged() {
    let mut machine = Machine::new();
    machine.disk.fail_next_sync();
    assert_eq!(machine.append(0, 0), None);
    assert_eq!(machine.append(0, 1), synced(2));
    machine.lose_power();
    assert_eq!(machine.copy(false), [chunk(0), chunk(1)]);
}

#[test]
fn another_replica_keeps_the_records_on_this_disk_and_vouches_for_none() {
    // Each count leaves the ring at another place in its two files.
    for count in 3..40u64 {
        let mut machine = Machine::new();
        for number in 0..count {
            assert_eq!(machine.append(number.saturating_sub(2), number), synced(number + 1));
        }
        let first = machine.named;
        machine.id = LogId(4);
        machine.named = machine.lose_power();
        assert_ne!(machine.named.ring, first.ring);
        assert_eq!(machine.copy(false), Vec::from_iter((count - 3..count).map(chunk)));
        assert_eq!(machine.append(count - 3, count), synced(count + 1));
        for id in [4, 0, 0, 2] {
            machine.id = LogId(id);
            machine.lose_power();
            assert_eq!(machine.copy(false), Vec::from_iter((count - 3..=count).map(chunk)));
        }
    }
}

/// Expected to fail: S50 in the known issues. Two disks are replaced, one after the other, while the
/// stream's opening waits to commit. So no majority ever acknowledges it. Then its writer ends.
#[test]
#[should_panic = "a gap, though no record relied on the stream"]
fn open_a_stream_that_was_born_lost_leaves_no_gap() {
    let mut machines = [(); 3].map(|()| Machine::new());
    let lives = machines.iter().map(|machine| Some(machine.named)).collect();
    let opening =
        Opening { process: 1, count: 1, projection: "proj1".into(), since: Timestamp(0), lives };
    for machine in &mut machines[..2] {
        machine.disk = SimDisk::new(3);
        machine.lose_power();
        assert_eq!(machine.append(0, 0), None);
    }
    let mut recovery = Collection::new(Stream { epoch: EPOCH, opening }, 0, true, None);
    for (log, request) in Vec::from_iter(recovery.requests()) {
        recovery.hear(log, &machines[log.index()].hear(request).unwrap());
    }
    assert!(!recovery.findings().unwrap().has_gap, "a gap, though no record relied on the stream");
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn each_planted_bug_fails_a_test() {
    let tests: [(_, fn()); 3] = [
        ("ring-forgets-fence", a_restarted_process_keeps_its_life_its_copy_and_its_fence),
        ("ring-trusts-reboot", after_a_reboot_it_has_its_copy_and_acknowledges_nothing),
        ("ring-trusts-old-disk", an_old_damaged_or_empty_ring_counts_as_lost),
    ];
    for (bug, test) in tests {
        probe::plant(bug);
        assert!(std::panic::catch_unwind(test).is_err(), "{bug} broke nothing");
    }
}

/// Some of these last frames are appended, and some start the other file.
#[test]
fn a_flip_anywhere_in_the_last_frame_is_doubted_until_no_stream_relies_on_it() {
    let rings = |disk: &SimDisk| RINGS.map(|name| disk.read(name).unwrap().unwrap());
    let mut writer = Machine::new();
    for number in 0..40u64 {
        let before = rings(&writer.disk);
        assert_eq!(writer.append(number.saturating_sub(1), number), synced(number + 1));
        let after = rings(&writer.disk);
        let file = usize::from(before[0] == after[0]);
        let changed = (0..FILE_BYTES).filter(|&at| before[file][at] != after[file][at]);
        let rebooted = |disk| Machine { disk, named: writer.named, boot: 1, ..Machine::new() };
        let mut whole = rebooted(writer.disk.copy(0));
        whole.restart();
        assert!(!whole.witness.has_dropped_end());
        for offset in changed.take(24) {
            let mut machine = rebooted(writer.disk.copy(0));
            machine.disk.flip_bit(RINGS[file], offset as u64, (offset % 8) as u8);
            // By the third start, both files have been written again.
            for _ in 0..3 {
                machine.lose_power();
                assert!(machine.witness.has_dropped_end(), "frame {number}, at {offset}");
            }
            machine.hear(ToWitness::Census { at: EPOCH, open: vec![(EPOCH, Some(machine.named))] });
            assert!(machine.witness.end_doubt(EPOCH).is_none());
            machine.hear(ToWitness::Census { at: EPOCH.next(), open: Vec::new() });
            machine.witness.end_doubt(EPOCH).unwrap()(&machine.disk);
            machine.restart();
            assert!(!machine.witness.has_dropped_end());
        }
    }
}
