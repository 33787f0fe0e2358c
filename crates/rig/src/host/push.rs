//! Gives a controller its new folder, as `provision --push` would.

use super::site::Site;
use crate::error::Result;
use crate::messages::Revised;
use larkspur_admin::push::{Cause, push_folder};
use larkspur_files::folder::{Folder, Link, Links};

/// Returns once the controller has this revision or a later one, or the run is over.
pub fn push(site: &Site, Revised { switch, slice, tagged_at, links }: Revised) -> Result<()> {
    let mut routes = site.post(switch)?.routes.write();
    // It uses its old links until it takes the slice.
    routes.retain(|old| links.iter().all(|(new, _)| new.key != old.key));
    routes.extend(links.iter().map(|(route, _)| route));
    drop(routes);
    let address = site.addresses.shards[site.addresses.shard_of(switch)];
    let neighbours = slice.contacts().zip(links).map(|(peer, (_, secret))| Link {
        id: peer.id.clone(),
        address,
        secret,
        spare: None,
        inherited_from: None,
        made_for: None,
    });
    let mut links = Links::read(&site.folders.of(switch))?;
    links.first_tags = tagged_at.keys().cloned().collect();
    (links.neighbours, links.tagged_at) = (neighbours.collect(), tagged_at);
    let folder = Folder { slice, links };
    while !site.stop.is_raised() {
        if !push_folder(&folder)?
            .behind
            .iter()
            .any(|it| matches!(it.cause, Cause::Silent | Cause::Unfinished))
        {
            break;
        }
    }
    Ok(())
}
