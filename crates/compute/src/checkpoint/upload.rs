//! Sends the objects of one state to their holders. See journal/decisions/large-states.md.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use veract_packets::{Request, Response};
use veract_protocol::{
    Hash, LaneId, MAX_PATCH_COUNT, MILLISECOND, NodeId, ObjectPatch, Result, ensure,
    get_encoded_size,
};
use veract_vm::{PatchBase, Process, StateObject};

use super::{MAX_CONCURRENT_BATCHES, OBJECT_TIMEOUT};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// 256 KiB of full leaves, which occupy a connection and a disk for a fraction of a millisecond.
const OBJECTS_PER_UPLOAD: usize = 16;
const MAX_CONCURRENT_UPLOADS: usize = 16;
/// The time between two uploads to a holder while no later checkpoint waits: about 40 MB/s.
const UPLOAD_INTERVAL: u64 = 6 * MILLISECOND;

/// The last stored state of a chain of checkpoints. The default precedes the first.
#[derive(Clone, Default)]
pub(super) struct StoredState {
    pub base: Arc<PatchBase>,
    pub root: Option<Hash>,
    /// The storage nodes that had all its objects.
    pub holders: Vec<NodeId>,
}

pub(super) struct Upload<'a> {
    pub io: &'a Io,
    /// Its hashes are already computed.
    pub state: &'a Process,
    pub previous: &'a StoredState,
    /// Returns the number of checkpoints that wait for this one. The rate doubles with each.
    pub count_waiting: &'a (dyn Fn() -> u32 + Sync),
}

impl Upload<'_> {
    /// Returns the available holders that then have all objects of the state.
    ///
    /// Each member of the committee begins with another holder, so that it finds most objects at the
    /// later ones. It still asks those for every object, and so relies on no other member.
    pub async fn store_objects(&self) -> Vec<NodeId> {
        let (io, mut holders) = (self.io, self.list_available_holders());
        let registry = io.registry();
        let mut members = registry.get_committee(self.state.id().shard()).iter();
        let rank = members.position(|member| *member == io.identity.node_id).unwrap_or(0);
        let first_index = rank.checked_rem(holders.len()).unwrap_or(0);
        holders.rotate_left(first_index);
        let mut complete_holders = Vec::new();
        let (first, others) = holders.split_at(holders.len().min(1));
        for stage in [first, others] {
            let uploads = stage.iter().map(|holder| async move {
                self.complete_holder(*holder).await.ok().map(|()| *holder)
            });
            complete_holders.extend(join_all(uploads).await.into_iter().flatten());
        }
        complete_holders
    }

    /// Returns the object holders that have not failed recently, or all if every one has.
    fn list_available_holders(&self) -> Vec<NodeId> {
        let (holders, now) =
            (self.io.registry().get_object_holders(self.state.id()), self.io.now());
        let selector = self.io.replicas.lock();
        let is_available =
            |holder: &NodeId| selector.get_penalty(LaneId::CONTROL, *holder, now) == 0;
        let (available, failed): (Vec<_>, _) = holders.into_iter().partition(is_available);
        if available.is_empty() { failed } else { available }
    }

    /// Encodes each batch when it is due, so the upload holds no second copy of the state.
    async fn complete_holder(&self, holder: NodeId) -> Result<()> {
        let stored = self.has_previous_state(holder).await?.then_some(&self.previous.base.manifest);
        let missing_objects = stream::iter(self.state.iterate_objects(stored))
            .chunks(MAX_PATCH_COUNT)
            .map(|objects| {
                let hashes = objects.into_iter().map(|object| (refer_to(object.hash), object));
                self.send_patches(holder, hashes.collect())
            })
            .buffered(MAX_CONCURRENT_BATCHES)
            .map_ok(|objects| stream::iter(objects).map(Result::Ok))
            .try_flatten()
            .boxed();
        let uploads = missing_objects
            .try_chunks(OBJECTS_PER_UPLOAD)
            .map_err(|error| error.1)
            .enumerate()
            .then(|(index, objects)| async move {
                let interval = UPLOAD_INTERVAL.unbounded_shr((self.count_waiting)());
                if index > 0 && interval > 0 {
                    self.io.sleep(interval).await;
                }
                objects
            })
            .map_ok(|objects| self.send_objects(holder, objects))
            .try_buffered(MAX_CONCURRENT_UPLOADS)
            .boxed();
        uploads.try_collect().await
    }

    /// Whether `holder` still has the previous state. It may have lost its disk or have freed that
    /// state, and a restore does not ask every holder.
    async fn has_previous_state(&self, holder: NodeId) -> Result<bool> {
        let Some(root) = self.previous.root.filter(|_| self.previous.holders.contains(&holder))
        else {
            return Ok(false);
        };
        let missing_roots = self.send_patches(holder, vec![(refer_to(root), root)]).await?;
        Ok(missing_roots.is_empty())
    }

    /// Sends an object whole only if it has no difference, or `holder` cannot apply that.
    async fn send_objects(&self, holder: NodeId, objects: Vec<StateObject>) -> Result<()> {
        let (mut patches, mut whole_objects) = (Vec::new(), Vec::new());
        for object in objects {
            match self.previous.base.build_difference(&object) {
                None => whole_objects.push(object),
                difference => patches.push((ObjectPatch { hash: object.hash, difference }, object)),
            }
        }
        if !patches.is_empty() {
            whole_objects.splice(..0, self.send_patches(holder, patches).await?);
        }
        if !whole_objects.is_empty() {
            let objects = whole_objects.iter().map(StateObject::to_bytes).collect();
            self.send_request(holder, Request::PutObjects(objects)).await?;
        }
        Ok(())
    }

    /// Returns the items whose object `holder` still lacks.
    async fn send_patches<T>(
        &self,
        holder: NodeId,
        items: Vec<(ObjectPatch, T)>,
    ) -> Result<Vec<T>> {
        let (patches, items): (_, Vec<_>) = items.into_iter().unzip();
        let response = self.send_request(holder, Request::PatchObjects(patches)).await?;
        let flags = unpack_response!(response, Response::AreStored(flags) => flags)?;
        let (flag_count, patch_count) = (flags.len(), items.len());
        ensure!(
            flag_count == patch_count,
            Malformed,
            "storage returned {flag_count} answers for {patch_count} patches"
        );
        let pairs = items.into_iter().zip(flags);
        Ok(pairs.filter_map(|(item, is_stored)| (!is_stored).then_some(item)).collect())
    }

    async fn send_request(&self, holder: NodeId, request: Request) -> Result<Response> {
        self.io.count("compute_checkpoint_sent_bytes", get_encoded_size(&request) as u64);
        storage::request_from_node(self.io, LaneId::CONTROL, holder, request, OBJECT_TIMEOUT).await
    }
}

fn refer_to(hash: Hash) -> ObjectPatch {
    ObjectPatch { hash, difference: None }
}
