//! Reuses the base image of an earlier run on this machine, which saves loading and hashing it.
//!
//! A description beside each image states what it was built from. A later run in the same parent
//! directory links to an image with an equal recipe, unless its file was modified since.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use flushline_disk::{BaseChecksum, Image};
use flushline_history::RunDirectory;
use flushline_protocol::ShardId;
use flushline_store::BatchDigest;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Serialize, Deserialize)]
struct Description {
    /// Everything that determines the bytes of the image.
    recipe: Value,
    modified: SystemTime,
    checksum: BaseChecksum,
    digests: Vec<BatchDigest>,
}

pub(super) struct BaseImage {
    pub image: Image,
    /// One for each section of the initial namespace, or none.
    pub digests: Vec<BatchDigest>,
}

fn get_description_path(image_path: &Path) -> PathBuf {
    image_path.with_extension("json")
}

/// Opens the base image of `shard`. `create_image` runs only if no earlier run has one for `recipe`.
pub(super) fn open_base_image(
    directory: &RunDirectory,
    shard: ShardId,
    recipe: Value,
    create_image: impl FnOnce(&Path) -> anyhow::Result<BaseImage>,
) -> anyhow::Result<BaseImage> {
    let path = directory.base_image_path(shard);
    fs::create_dir_all(directory.image_directory())?;
    let siblings = directory.path().join("..").read_dir().into_iter().flatten().flatten();
    // A hard link cannot cross a mountpoint, and a lookup below it waits if it is a mount of this cluster.
    let earlier = siblings
        .filter(|entry| !is_mountpoint(&entry.path()))
        .map(|entry| RunDirectory::new(entry.path()).base_image_path(shard))
        .find_map(|other_path| {
            read_valid_description(&other_path).filter(|description| {
                description.recipe == recipe && fs::hard_link(&other_path, &path).is_ok()
            })
        });
    let base = match earlier {
        Some(Description { checksum, digests, .. }) => {
            BaseImage { image: Image::open_base_with_checksum(&path, checksum)?, digests }
        }
        None => create_image(&path)?,
    };
    let description = Description {
        recipe,
        modified: path.metadata()?.modified()?,
        checksum: base.image.base_checksum(),
        digests: base.digests.clone(),
    };
    fs::write(get_description_path(&path), serde_json::to_vec(&description)?)?;
    Ok(base)
}

/// Whether the file `image_path` has the modification time that it had when the run opened it.
pub(super) fn is_base_unmodified(image_path: &Path) -> bool {
    read_valid_description(image_path).is_some()
}

/// Sends no request to a network or FUSE filesystem at `path`.
fn is_mountpoint(path: &Path) -> bool {
    statx(CWD, path, AtFlags::STATX_DONT_SYNC | AtFlags::NO_AUTOMOUNT, StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Returns `None` if the image is another user's, or has been modified.
fn read_valid_description(image_path: &Path) -> Option<Description> {
    let metadata = image_path
        .symlink_metadata()
        .ok()
        .filter(|metadata| metadata.uid() == rustix::process::geteuid().as_raw())?;
    let description: Description =
        serde_json::from_slice(&fs::read(get_description_path(image_path)).ok()?).ok()?;
    (description.modified == metadata.modified().ok()?).then_some(description)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn image_is_reused_only_with_an_equal_recipe_and_an_unmodified_file() {
        let parent = tempfile::tempdir().unwrap();
        // Returns the digest of the image, which holds `byte` if it was created.
        let open_image = |byte: u8, recipe: &str| {
            let directory = RunDirectory::new(parent.path().join(byte.to_string()));
            let image = open_base_image(&directory, ShardId(0), recipe.into(), |path| {
                fs::write(path, [byte; 512])?;
                Ok(BaseImage { image: Image::open_base(path)?, digests: Vec::new() })
            });
            image.unwrap().image.compute_digest().unwrap()
        };
        let first_digest = open_image(1, "first");
        assert_eq!(open_image(2, "first"), first_digest);
        assert_ne!(open_image(3, "second"), first_digest);
        let file = fs::File::open(parent.path().join("1/images/s0.base")).unwrap();
        assert!(is_base_unmodified(&parent.path().join("2/images/s0.base")));
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert!(!is_base_unmodified(&parent.path().join("2/images/s0.base")));
        assert_ne!(open_image(4, "first"), first_digest);
    }
}
