//! A namespace that is built only from the output of `changelog read`, as `docs/spec/changelog.md` describes it.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

const ROOT: &str = "1";

#[derive(Default)]
pub struct NamespaceCopy {
    /// The state of each stripe of each inode, by id and stripe index.
    inodes: BTreeMap<String, BTreeMap<u64, Value>>,
    entries: BTreeMap<String, BTreeMap<Vec<u8>, String>>,
    parents: BTreeMap<String, String>,
    freed_ids: BTreeSet<String>,
    pub counts: BTreeMap<String, u64>,
}

fn get_text(value: &Value) -> String {
    value.as_str().unwrap_or_else(|| panic!("expected a string: {value}")).to_owned()
}

fn decode_bytes(value: &Value) -> Vec<u8> {
    value.as_str().map_or_else(|| serde_json::from_value(value.clone()).unwrap(), Vec::from)
}

fn get_time_ns(state: &Value, key: &str) -> i64 {
    state[key].as_i64().unwrap()
}

impl NamespaceCopy {
    /// Panics unless `record` is a valid operation on the present tree.
    pub fn apply_record(&mut self, record: &Value) {
        let op = get_text(&record["op"]);
        assert_ne!(op, "gap");
        let id = get_text(&record["id"]);
        let is_creation = matches!(&op[..], "create" | "mkdir" | "mknod" | "symlink");
        assert!(!self.freed_ids.contains(&id), "{record} follows a free");
        assert_eq!(id == ROOT || self.inodes.contains_key(&id), !is_creation, "{record}");
        match &op[..] {
            "unlink" | "rmdir" | "rename" => self.remove_entry(record, "parent", "name", &id),
            "free" => {
                assert!(self.entries.values().flatten().all(|(_, child)| *child != id), "{record}");
                self.inodes.remove(&id);
                self.freed_ids.insert(id.clone());
            }
            _ => {}
        }
        if op == "rename" {
            if let Some(replaced) = record["replaced"].as_str() {
                self.remove_entry(record, "new_parent", "new_name", replaced);
                assert!(self.entries.get(replaced).is_none_or(BTreeMap::is_empty), "{record}");
            }
            self.add_entry(record, "new_parent", "new_name", &id);
        } else if is_creation || op == "link" {
            self.add_entry(record, "parent", "name", &id);
        } else if op == "rmdir" {
            assert!(self.entries.get(&id).is_none_or(BTreeMap::is_empty), "{record}");
        }
        let own_state = record.get("inode").filter(|_| op != "free");
        let related_states = record["related"].as_array().into_iter().flatten();
        own_state.into_iter().chain(related_states).for_each(|state| self.store_state(state));
        *self.counts.entry(op).or_default() += 1;
    }

    fn store_state(&mut self, state: &Value) {
        let stripes = self.inodes.entry(get_text(&state["id"])).or_default();
        let stored = stripes.entry(state["stripe"]["index"].as_u64().unwrap_or(0)).or_default();
        let xattrs = state.get("xattrs").unwrap_or(&stored["xattrs"]).clone();
        *stored = state.clone();
        stored["xattrs"] = xattrs;
    }

    fn add_entry(&mut self, record: &Value, parent_key: &str, name_key: &str, id: &str) {
        let parent = get_text(&record[parent_key]);
        let mut ancestor = &parent;
        while ancestor != ROOT {
            assert_ne!(ancestor, id, "{record} forms a cycle");
            ancestor = self.parents.get(ancestor).unwrap_or_else(|| panic!("{record} is orphaned"));
        }
        let entries = self.entries.entry(parent.clone()).or_default();
        assert_eq!(entries.insert(decode_bytes(&record[name_key]), id.into()), None, "{record}");
        self.parents.insert(id.into(), parent);
    }

    fn remove_entry(&mut self, record: &Value, parent_key: &str, name_key: &str, id: &str) {
        let entries = self.entries.entry(get_text(&record[parent_key])).or_default();
        assert_eq!(
            entries.remove(&decode_bytes(&record[name_key])).as_deref(),
            Some(id),
            "{record}"
        );
        self.parents.remove(id);
    }

    /// Counts the inodes that have no name and no `free` record.
    pub fn count_orphans(&self) -> usize {
        let linked_ids = BTreeSet::from_iter(self.entries.values().flat_map(BTreeMap::values));
        self.inodes.keys().filter(|id| *id != ROOT && !linked_ids.contains(id)).count()
    }

    /// Returns the records that `export /` would print after the root's, in the form of [`parse_listing`].
    pub fn build_listing(&self) -> Vec<Value> {
        let mut listing = Vec::new();
        self.list_directory(ROOT, &[], &mut BTreeMap::new(), &mut listing);
        listing
    }

    fn list_directory(
        &self,
        directory: &str,
        prefix: &[u8],
        first_paths: &mut BTreeMap<String, Vec<u8>>,
        listing: &mut Vec<Value>,
    ) {
        for (name, id) in self.entries.get(directory).into_iter().flatten() {
            let path = [prefix, name].concat();
            if let Some(target) = first_paths.get(id) {
                listing.push(json!({"path": path, "kind": "hardlink", "target": target}));
                continue;
            }
            first_paths.insert(id.clone(), path.clone());
            listing.push(self.describe_inode(id, &path));
            self.list_directory(id, &[&path[..], b"/"].concat(), first_paths, listing);
        }
    }

    fn describe_inode(&self, id: &str, path: &[u8]) -> Value {
        let (stripes, state) = (&self.inodes[id], &self.inodes[id][&0]);
        let sum_counts = |key: &str| -> i64 {
            stripes.values().filter_map(|stripe| stripe["stripe"][key].as_i64()).sum()
        };
        let change_count = i64::from(sum_counts("change_count") as u32);
        let ctime_ns =
            stripes.values().map(|stripe| get_time_ns(stripe, "ctime_ns")).max().unwrap();
        let mtime_ns = match change_count {
            0 => get_time_ns(state, "mtime_ns"),
            _ => ctime_ns + change_count + sum_counts("import_count"),
        };
        let mut fields =
            json!({"path": path, "atime": get_time_ns(state, "atime_ns"), "mtime": mtime_ns});
        for key in ["kind", "mode", "uid", "gid"] {
            fields[key] = state[key].clone();
        }
        let optional_fields = [
            ("size", state.get("size").filter(|_| state["kind"] == "file").cloned()),
            ("target", state.get("target").map(|target| decode_bytes(target).into())),
            ("device", state.get("device").cloned()),
            ("block_count", state.get("block_count").cloned()),
            ("stripes", state["stripe"].get("count").cloned()),
            ("xattrs", Some(state["xattrs"].clone()).filter(|xattrs| *xattrs != json!([]))),
        ];
        for (key, value) in optional_fields {
            value.into_iter().for_each(|value| fields[key] = value);
        }
        fields
    }
}

/// Returns the records of `text` after the root's, with paths as bytes and times in nanoseconds.
pub fn parse_listing(text: &str) -> Vec<Value> {
    let parse_line = |line: &str| {
        let mut record: serde_json::Map<String, Value> = serde_json::from_str(line).unwrap();
        record.retain(|key, _| key != "count" && key != "last");
        for (key, value) in &mut record {
            if key == "path" || key == "target" {
                *value = decode_bytes(value).into();
            } else if key == "mode" {
                *value = format!("{:0>4}", get_text(value)).into();
            } else if key.ends_with("time") {
                let text = get_text(value);
                let (seconds, fraction) = text.split_once('.').unwrap_or((&text, ""));
                *value = format!("{seconds}{fraction:0<9}").parse::<i64>().unwrap().into();
            }
        }
        Value::Object(record)
    };
    text.lines().skip(1).map(parse_line).collect()
}
