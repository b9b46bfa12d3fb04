//! `fs getfacl` and `fs setfacl`, and the text form of ACLs. Users and groups are numbers.

use std::collections::BTreeMap;
use std::io::Write;

use flushline_client::{Acl, AclEntry, AclKind, AclTag, Client, Error, InodeId};

const PERMISSION_LETTERS: [(char, u16); 3] = [('r', 4), ('w', 2), ('x', 1)];

#[derive(clap::Args)]
pub struct AclChange {
    /// Change the default ACL, which the new entries of a directory inherit
    #[arg(short, long)]
    default: bool,
    #[command(flatten)]
    edit: AclEdit,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct AclEdit {
    /// Add or replace entries, such as u:1000:rwx,g:100:r-x,o::---. Unless one is the mask, that becomes
    /// the union of the entries that it limits
    #[arg(short, long, value_name = "ENTRIES", value_parser = parse_entry, value_delimiter = ',')]
    modify: Vec<AclEntry>,
    /// Remove entries, such as u:1000,g:100, and recompute the mask
    #[arg(short = 'x', long, value_name = "ENTRIES", value_parser = parse_named_tag, value_delimiter = ',')]
    remove: Vec<AclTag>,
    /// Remove the whole ACL. The owning group keeps what it could do
    #[arg(short = 'b', long)]
    remove_all: bool,
}

fn parse_tag(text: &str) -> Result<AclTag, String> {
    let (kind, id) = text.split_once(':').unwrap_or((text, ""));
    let id = (!id.is_empty()).then(|| id.parse().ok().filter(|id| *id != u32::MAX));
    Ok(match (kind, id) {
        ("u" | "user", None) => AclTag::Owner,
        ("u" | "user", Some(Some(uid))) => AclTag::User(uid),
        ("g" | "group", None) => AclTag::OwningGroup,
        ("g" | "group", Some(Some(gid))) => AclTag::Group(gid),
        ("m" | "mask", None) => AclTag::Mask,
        ("o" | "other", None) => AclTag::Other,
        _ => {
            return Err(format!(
                "expected u:[UID], g:[GID], m: or o: with a numeric id, found {text:?}"
            ));
        }
    })
}

fn parse_named_tag(text: &str) -> Result<AclTag, String> {
    match parse_tag(text)? {
        tag @ (AclTag::User(_) | AclTag::Group(_)) => Ok(tag),
        _ => Err("expected u:UID or g:GID".into()),
    }
}

fn parse_entry(text: &str) -> Result<AclEntry, String> {
    let (tag, letters) = text.rsplit_once(':').ok_or("expected an entry such as u:1000:rwx")?;
    let mut permissions = 0;
    for letter in letters.chars().filter(|letter| *letter != '-') {
        let pair = PERMISSION_LETTERS.iter().find(|pair| pair.0 == letter);
        permissions |=
            pair.ok_or(format!("expected permissions of r, w, x and -, found {letters:?}"))?.1;
    }
    Ok(AclEntry { tag: parse_tag(tag)?, permissions })
}

fn format_entry(AclEntry { tag, permissions }: AclEntry) -> String {
    let letters =
        PERMISSION_LETTERS.map(|(letter, bit)| if permissions & bit == 0 { '-' } else { letter });
    let tag = match tag {
        AclTag::Owner => "user:".into(),
        AclTag::User(uid) => format!("user:{uid}"),
        AclTag::OwningGroup => "group:".into(),
        AclTag::Group(gid) => format!("group:{gid}"),
        AclTag::Mask => "mask:".into(),
        AclTag::Other => "other:".into(),
    };
    format!("{tag}:{}", String::from_iter(letters))
}

/// Returns the access ACL and the default ACL.
pub async fn read_acls(client: &Client, inode: InodeId) -> Result<(Acl, Option<Acl>), Error> {
    let acls = client.get_acls(inode).await?;
    let access = Acl::decode(&acls.access)?;
    let access = access.unwrap_or_else(|| Acl::from_mode(acls.permissions.mode));
    Ok((access, Acl::decode(&acls.default)?))
}

pub fn print_acls(
    (access, default): (Acl, Option<Acl>),
    output: &mut impl Write,
) -> std::io::Result<()> {
    for (prefix, acl) in [("", Some(access)), ("default:", default)] {
        for &entry in acl.iter().flat_map(Acl::entries) {
            writeln!(output, "{prefix}{}", format_entry(entry))?;
        }
    }
    Ok(())
}

impl AclChange {
    /// Like setfacl(1), it reads the ACL and then replaces it, so of two concurrent changes one can be lost.
    pub async fn apply_to_inode(&self, client: &Client, inode: InodeId) -> Result<(), Error> {
        let kind = if self.default { AclKind::Default } else { AclKind::Access };
        let (access, default) = read_acls(client, inode).await?;
        let acl = match (self.default, default) {
            (false, _) => Some(self.edit.apply_to_entries(access.entries())),
            (true, Some(acl)) if !self.edit.remove_all => {
                Some(self.edit.apply_to_entries(acl.entries()))
            }
            (true, None) if !self.edit.modify.is_empty() => {
                let mut entries = access.entries().to_vec();
                entries.retain(|entry| is_required(entry.tag));
                Some(self.edit.apply_to_entries(&entries))
            }
            (true, _) => None,
        };
        client.set_acl(inode, kind, acl.as_ref()).await.map(drop)
    }
}

fn is_required(tag: AclTag) -> bool {
    matches!(tag, AclTag::Owner | AclTag::OwningGroup | AclTag::Other)
}

impl AclEdit {
    fn apply_to_entries(&self, entries: &[AclEntry]) -> Acl {
        let pairs = entries.iter().chain(&self.modify).map(|entry| (entry.tag, entry.permissions));
        let mut entries = BTreeMap::from_iter(pairs);
        entries.retain(|tag, _| !self.remove.contains(tag));
        if self.remove_all {
            let mask = entries.get(&AclTag::Mask).copied().unwrap_or(7);
            entries.entry(AclTag::OwningGroup).and_modify(|permissions| *permissions &= mask);
            entries.retain(|tag, _| is_required(*tag));
        } else if entries.len() > 3 && self.modify.iter().all(|entry| entry.tag != AclTag::Mask) {
            let limited = entries.range(AclTag::User(0)..AclTag::Mask);
            entries
                .insert(AclTag::Mask, limited.fold(0, |mask, (_, permissions)| mask | permissions));
        }
        let entries = entries.into_iter().map(|(tag, permissions)| AclEntry { tag, permissions });
        Acl::new(entries.collect()).expect("an edit keeps the required entries and the mask")
    }
}
