//! A replica's folder as plain bytes.

use std::collections::BTreeMap;

use daybook_disk::{Disk, SimDisk};

pub type Files = BTreeMap<String, Vec<u8>>;

pub fn files_of(disk: &SimDisk) -> Files {
    let disk = disk.copy(0);
    let read = |name: String| (name.clone(), disk.read(&name).unwrap().unwrap());
    disk.list().unwrap().into_iter().map(read).collect()
}

pub fn disk_of(files: &Files) -> SimDisk {
    let disk = SimDisk::new(0);
    files.iter().for_each(|(name, bytes)| disk.replace(name, bytes).unwrap());
    disk
}

/// Changes a folder in place, under a process that has it open.
pub fn overwrite(disk: &SimDisk, old: &Files, new: &Files) {
    old.keys().filter(|name| !new.contains_key(*name)).for_each(|name| _ = disk.remove(name));
    for (name, bytes) in new.iter().filter(|(name, bytes)| old.get(*name) != Some(bytes)) {
        let file = disk.open(name).or_else(|_| disk.create(name)).unwrap();
        file.resize(bytes.len() as u64).unwrap();
        file.write_at(0, bytes).unwrap();
        file.sync().unwrap();
    }
    disk.sync().unwrap();
}

/// Where each frame starts, and where the last ends. A frame begins with its file's salt.
pub fn frame_edges(bytes: &[u8]) -> Vec<usize> {
    let mut edges = vec![0];
    while let Some(header) = bytes.get(edges[edges.len() - 1]..).and_then(|it| it.get(..20))
        && header[..8] == bytes[..8]
        && header[..8] != [0; 8]
    {
        let length = u32::from_le_bytes(header[16..].try_into().unwrap()) as usize;
        edges.push(edges[edges.len() - 1] + 125 + length);
    }
    edges
}

/// Asserts that every segment of `before` is still there, in the log or set aside.
#[track_caller]
pub fn assert_kept(before: &Files, disk: &SimDisk) {
    let now = files_of(disk);
    for (name, bytes) in before.iter().filter(|(name, _)| name.contains('-')) {
        let kept = now.get(name).or_else(|| now.get(&format!("{name}.aside")));
        assert!(kept == Some(bytes), "{name} was removed or changed");
    }
}
