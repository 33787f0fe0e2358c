use crate::{address, grid};
use larkspur_files::folder::{Folder, Keyring, LINKS_FILE, SLICE_FILE};
use proptest::prelude::*;
use std::fs;
use tempfile::{TempDir, tempdir};

fn written(switch: usize) -> (Folder, TempDir) {
    let slice = grid(2).slices().swap_remove(switch);
    let (folder, path) =
        (Folder::new(slice.into(), address(0), &Keyring::random(), |_| address(1)), tempdir().unwrap());
    folder.files().write(path.path()).unwrap();
    (folder, path)
}

#[test]
fn files_of_two_controllers_are_not_run_together() {
    let ((folder, one), (_, other)) = (written(0), written(1));
    assert_eq!(Folder::read(one.path()).unwrap(), folder);
    fs::copy(other.path().join(SLICE_FILE), one.path().join(SLICE_FILE)).unwrap();
    assert!(Folder::read(one.path()).unwrap_err().to_string().contains("different controllers"));
}

#[test]
fn a_newer_format_is_named() {
    let (_, path) = written(0);
    fs::write(path.path().join(LINKS_FILE), r#"{"format": 2, "radio": 1}"#).unwrap();
    assert!(Folder::read(path.path()).unwrap_err().to_string().contains("links.json: it is in format 2"));
}

#[test]
fn no_message_holds_a_secret() {
    let (folder, path) = written(0);
    let secret = hex::encode(folder.links.operator_secret.0);
    fs::write(path.path().join(LINKS_FILE), format!(r#"{{"format": 1, "neighbours": "{secret}"}}"#)).unwrap();
    let message = Folder::read(path.path()).unwrap_err().to_string();
    assert!(message.contains("line 1") && !message.contains(&secret[..13]), "{message}");
    assert!(!format!("{folder:?}").contains(&format!("{:?}", folder.links.operator_secret.0)));
}

proptest! {
    #[test]
    fn a_damaged_file_is_named_or_gives_the_same_slice(
        name in prop::sample::select(&[LINKS_FILE, SLICE_FILE][..]),
        place: prop::sample::Index,
        noise in prop::collection::vec(any::<u8>(), 0..4),
        cut: bool,
    ) {
        let (folder, path) = written(1);
        let mut bytes = fs::read(path.path().join(name)).unwrap();
        let place = place.index(bytes.len());
        bytes.splice(place..if cut { bytes.len() } else { place + 1 }, noise);
        fs::write(path.path().join(name), bytes).unwrap();
        match Folder::read(path.path()) {
            Ok(read) => prop_assert_eq!(read.slice, folder.slice),
            Err(error) => prop_assert!(error.to_string().contains(name)),
        }
    }
}

#[test]
fn a_folder_from_an_earlier_release_gives_the_slice_and_digests_of_today() {
    // Release 0.4.0 wrote the same slices as 0.5.0.
    for (release, magic) in [("0.3.0", b"larkspur slice 1\n"), ("0.5.0", b"larkspur slice 2\n")] {
        let path =
            std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/provisioned-by-{release}"));
        assert!(fs::read(path.join(SLICE_FILE)).unwrap().starts_with(magic));
        let grid = larkspur_grid::Grid::load(path.join("grid.json")).unwrap();
        assert_eq!(*Folder::read(&path).unwrap().slice, grid.slices()[grid.switch_index("T").unwrap()]);
    }
}
