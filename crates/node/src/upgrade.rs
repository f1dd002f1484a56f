//! Switches a new cluster version on once every member supports it, and records that on disk.

use std::sync::Arc;
use std::time::Duration;

use daybook_cluster::{Membership, Network};
use daybook_disk::Disk;
use daybook_format::ClusterVersion;
use daybook_session::Engine;
use tokio::time::sleep;

use crate::folder;

const LOOK_GAP: Duration = Duration::from_millis(500);

/// Runs on every projection. The entry is an ordinary transaction, so two at once is harmless.
pub async fn follow_log(engine: Engine, membership: Arc<Membership>, network: Network) {
    loop {
        if engine.is_upgraded()
            && let Ok(committed) = engine.cluster_version()
        {
            membership.learn_version(committed);
            if let Some(common) = network.common_version().filter(|common| *common > committed)
                && let Err(error) = engine.raise_cluster_version(common).await
            {
                tracing::debug!(%error, "the cluster version was not raised");
            }
        }
        sleep(LOOK_GAP).await;
    }
}

/// Runs on every node. After the label has changed, an older build refuses the folder.
pub async fn keep_label(
    membership: Arc<Membership>,
    disk: Arc<dyn Disk>,
    mut labelled: ClusterVersion,
) {
    let mut versions = membership.watch_version();
    while let Ok(version) = versions.wait_for(|it| *it > labelled).await.map(|it| *it) {
        let (disk, owner) = (disk.clone(), (membership.cluster(), membership.me()));
        let writing = tokio::task::spawn_blocking(move || folder::label(&*disk, owner, version));
        match writing.await {
            Ok(Ok(())) => {
                tracing::info!(%version, "the cluster version has risen");
                labelled = version;
            }
            _ => sleep(LOOK_GAP).await,
        }
    }
}
