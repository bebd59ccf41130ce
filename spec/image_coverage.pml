/* What an early start needs of a guest's images other than its disks.
 *
 * The old instance never stops: the storage has lost its host's win. It has a disk and one further
 * image, of any kind. On NFS the fence frees its locks and rejects each write under a lost lock,
 * but it can take new locks. That server need not hold the disk, and its fence can be confirmed
 * without an effect. On Ceph the fence rejects the clients that an inspection has listed.
 * A marked shard rejects a lower epoch than the successor's; another NBD server need not.
 *
 * Property: once the successor has opened the image, no write of the old instance changes it.
 */

mtype = { none, nvram_not_inspected, inspection_of_version_2_counts, tpm_state_counts,
          rbd_backing_image_counts, unlisted_server_counts, commit_without_lock, successor_ignores_lock,
          nfs_nvram_start_is_reachable, rbd_nvram_start_is_reachable,
          nfs_backing_start_is_reachable };
mtype = { nfs_nvram, rbd_nvram, tpm_state, nfs_backing, rbd_backing, shard_export, foreign_export };
mtype = { unlocked, locked, lost };

mtype kind, old_lock;
bool has_version_3, is_inspected, is_client_listed, is_fenced, is_lock_freed, has_successor;

bool has_second_writer, is_goal_reached;

#define IS_COVERED (kind == nfs_nvram || kind == rbd_nvram || kind == nfs_backing || \
                    kind == shard_export || (kind == foreign_export && BUG == unlisted_server_counts) || \
                    (kind == tpm_state && BUG == tpm_state_counts) || \
                    (kind == rbd_backing && BUG == rbd_backing_image_counts))
/* swtpm opens its state by name for each write, and takes no lock on it. */
#define IS_WRITE_ACCEPTED (old_lock == locked || kind == tpm_state || kind == rbd_backing || \
                           kind == foreign_export || (kind == shard_export && !has_successor) || \
                           (kind == rbd_nvram && !(is_fenced && is_client_listed)) || \
                           (kind == nfs_backing && BUG == commit_without_lock))

proctype OldInstance() {
  do
  :: d_step { IS_WRITE_ACCEPTED -> has_second_writer = has_second_writer || has_successor }
  :: d_step { kind == nfs_backing && !has_successor -> old_lock = locked }  /* A block commit. */
  :: d_step { kind == nfs_backing -> old_lock = unlocked }
  od
}

proctype Cluster() {
  do
  :: d_step {
       !has_version_3 && !is_fenced ->
       has_version_3 = true;
       is_inspected = is_inspected && BUG == inspection_of_version_2_counts
     }
  :: d_step {
       !is_inspected && !is_fenced ->
       is_inspected = true;
       is_client_listed = has_version_3 && BUG != nvram_not_inspected
     }
  :: d_step {
       has_version_3 && is_inspected && !is_fenced ->
       is_fenced = true
     }
  :: d_step { is_fenced && old_lock == locked && !is_lock_freed -> old_lock = lost; is_lock_freed = true }
  :: d_step {
       is_fenced && IS_COVERED && (old_lock != locked || BUG == successor_ignores_lock) ->
       has_successor = true;
       is_goal_reached = (BUG == nfs_nvram_start_is_reachable && kind == nfs_nvram) ||
                         (BUG == rbd_nvram_start_is_reachable && kind == rbd_nvram) ||
                         (BUG == nfs_backing_start_is_reachable && kind == nfs_backing)
     }
  od
}

init {
  atomic {
    if
    :: kind = nfs_nvram
    :: kind = rbd_nvram
    :: kind = tpm_state
    :: kind = nfs_backing
    :: kind = rbd_backing
    :: kind = shard_export
    :: kind = foreign_export
    fi;
    old_lock = (kind == nfs_nvram -> locked : unlocked);
    run OldInstance();
    run Cluster()
  }
  do
  :: atomic { has_second_writer -> assert(!has_second_writer) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}
