use larkspur_grid::Key;
use larkspur_mesh::Incarnation;
use larkspur_port::Port;
use tempfile::NamedTempFile;

#[test]
fn a_page_of_the_last_version_is_refused_with_both_versions() {
    let page = NamedTempFile::new().unwrap();
    std::fs::write(&page, "LKGEAR05").unwrap();
    page.as_file().set_len(4096).unwrap();
    let claim = Port::claim(page.path(), Key::of("T"), Incarnation(1), "127.0.0.1:1".parse().unwrap());
    let refusal = claim.err().unwrap().to_string();
    assert!(refusal.contains("writes version 5") && refusal.contains("needs version 6"), "{refusal}");
}
