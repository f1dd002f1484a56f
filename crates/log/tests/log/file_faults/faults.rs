//! What may happen to one file, or to a whole folder.

use super::states::Scene;
use crate::folders::{Files, frame_edges};

/// Each fault's name, and the folder that it leaves. Files are named by their place in the folder.
fn faults(now: &Files, earlier: &[&Files], foreign: &Files) -> Vec<(String, Files)> {
    let mut all = Vec::new();
    let mut add = |name: String, change: &dyn Fn(&mut Files)| {
        let mut files = now.clone();
        change(&mut files);
        if files != *now && all.iter().all(|(_, other)| *other != files) {
            all.push((name, files));
        }
    };
    let label = |files: &Files, name: &str| {
        let place = files.keys().position(|it| it == name).unwrap();
        format!("{}#{place}", name.rsplit('.').next().unwrap())
    };
    for (name, bytes) in now {
        let (file, edges) = (label(now, name), frame_edges(bytes));
        let mut edit = |kind: &str, detail: String, change: &dyn Fn(&mut Vec<u8>)| {
            add(format!("{kind}: {file} {detail}"), &|it| change(it.get_mut(name).unwrap()));
        };
        let last = edges.len().saturating_sub(2);
        for frame in [0, 1, last / 2, last.saturating_sub(1), last].map(|it| it.min(last)) {
            let start = edges[frame];
            let end = edges.get(frame + 1).map_or(bytes.len(), |&end| end.min(bytes.len()));
            edit("truncated", format!("at frame {frame}"), &|it| it.truncate(start));
            edit("truncated", format!("in frame {frame}"), &|it| it.truncate((start + end) / 2));
            edit("lost write", format!("frame {frame}"), &|it| it[start..end].fill(0));
            edit("misdirected", format!("frame {frame}"), &|it| {
                let moved = it[start..end].to_vec();
                it[start..end].fill(0);
                it[start / 2..][..moved.len()].copy_from_slice(&moved);
            });
        }
        edit("truncated", "by a byte".into(), &|it| _ = it.pop());
        for start in (0..bytes.len()).step_by(2048) {
            let end = bytes.len().min(start + 2048);
            edit("zeroed", format!("from {start}"), &|it| it[start..end].fill(0));
        }
        add(format!("missing: {file}"), &|it| _ = it.remove(name));
        for (other, others) in now.range::<String, _>(name..).skip(1).take(2) {
            add(format!("swapped: {file} and {}", label(now, other)), &|it| {
                it.extend([(name.clone(), others.clone()), (other.clone(), bytes.clone())]);
            });
        }
    }
    for (age, &old) in earlier.iter().enumerate() {
        for (name, bytes) in old {
            let kind = if now.contains_key(name) { "older version" } else { "stale extra" };
            add(format!("{kind}: {} of copy {age}", label(old, name)), &|it| {
                it.insert(name.clone(), bytes.clone());
            });
        }
        add(format!("copied over: copy {age}"), &|it| it.extend(old.clone()));
        add(format!("copied under: copy {age}"), &|it| {
            *it = old.clone().into_iter().chain(now.clone()).collect()
        });
        add(format!("rolled back: copy {age}"), &|it| it.clone_from(old));
    }
    for (name, bytes) in foreign {
        let file = label(foreign, name);
        add(format!("foreign extra: {file}"), &|it| _ = it.insert(name.clone(), bytes.clone()));
        let own = now.keys().find(|own| label(now, own) == file);
        add(format!("foreign instead: {file}"), &|it| {
            own.map(|own| it.remove(own));
            it.insert(name.clone(), bytes.clone());
        });
    }
    add("foreign segments".into(), &|it| {
        it.extend(foreign.clone().into_iter().filter(|(name, _)| name != "vote"));
    });
    all
}

/// The faults of a victim's folder. After `first`, if that is given, each is its second.
pub fn faults_of(
    scene: &Scene,
    foreign: &Files,
    victim: usize,
    first: Option<usize>,
) -> Vec<(String, Files)> {
    let earlier: Vec<_> = scene.earlier.iter().map(|it| &it[victim]).collect();
    let singles = faults(&scene.files(scene.victims[victim]), &earlier, foreign);
    let Some(first) = first else { return singles };
    let (first, files) = &singles[first % singles.len()];
    let pairs = faults(files, &earlier, foreign).into_iter();
    pairs.map(|(second, files)| (format!("{first} + {second}"), files)).collect()
}
