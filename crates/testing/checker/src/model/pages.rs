//! Lists a directory through a layer of changes, without allocating a name.

use std::ops::ControlFlow;

use flushline_history::EntryVisitor;
use flushline_protocol::{Child, EntryRef, NameRef};

/// Passes to `visit` the entries of `visit_base` after `changes`. Both are in the order of their names.
pub(crate) fn visit_changed_entries<N>(
    visit_base: impl FnOnce(EntryVisitor) -> ControlFlow<()>,
    (mut changes, to_name): (
        impl Iterator<Item = (N, Option<Child>)>,
        impl for<'a> Fn(&'a N) -> NameRef<'a>,
    ),
    visit: EntryVisitor,
) -> ControlFlow<()> {
    let mut next = changes.next();
    let visit_change = |(name, child): &(N, Option<Child>), visit: EntryVisitor| {
        child.map_or(ControlFlow::Continue(()), |child| {
            visit(EntryRef { name: to_name(name), child })
        })
    };
    visit_base(&mut |entry| {
        while let Some(change) = &next {
            let order = to_name(&change.0).cmp(&entry.name);
            if order.is_gt() {
                break;
            }
            visit_change(change, visit)?;
            next = changes.next();
            if order.is_eq() {
                return ControlFlow::Continue(());
            }
        }
        visit(entry)
    })?;
    next.into_iter().chain(changes).try_for_each(|change| visit_change(&change, visit))
}
