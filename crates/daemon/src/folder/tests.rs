use std::fs;
use std::os::unix::fs::MetadataExt;

use echelon_incident::{Amendment, Authority, Edit, Newcomer, NodeId, Settings, Tree};
use tempfile::TempDir;

use super::*;

fn incident() -> (TempDir, IncidentDir) {
    let temp = TempDir::new().unwrap();
    let dir = IncidentDir::init(temp.path(), "1x1x2x2".parse().unwrap(), Settings::default(), 9000).unwrap();
    (temp, dir)
}

fn problem<T>(result: Result<T, FolderError>) -> String {
    result.err().expect("a refusal").to_string()
}

#[test]
fn a_folder_works_on_its_own_and_holds_no_authority() {
    let (temp, dir) = incident();
    let elsewhere = TempDir::new().unwrap();
    for file in fs::read_dir(dir.node(NodeId(6)).path()).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        assert_ne!(name, "authority.key");
        if name == "node.key" || name == "api.token" {
            assert_eq!(file.metadata().unwrap().mode() & 0o777, 0o600);
        }
        fs::copy(file.path(), elsewhere.path().join(name)).unwrap();
    }
    drop(temp);

    let folder = NodeFolder::open(elsewhere.path()).unwrap();
    let (incident, credentials) = folder.identity().unwrap();
    assert_eq!((incident.fingerprint(), credentials.node), (dir.incident().fingerprint(), NodeId(6)));
    assert_eq!(folder.endpoints().unwrap().api.port(), 9006);
    let book = AddressBook::read(&folder.addresses_path(), &incident.founding).unwrap();
    assert_eq!(book.get(NodeId(3)), Some("127.0.0.1:9003".parse().unwrap()));
    assert_eq!(book.get(NodeId(6)), None);
}

#[test]
fn two_machines_make_their_own_share_of_one_incident() {
    let any = "127.0.0.1:0".parse().unwrap();
    let [first, second] = [0, 4].map(|node| {
        let temp = TempDir::new().unwrap();
        let tree = Tree::from_shape("1x1x1x1".parse().unwrap());
        let book = AddressBook::from_fn(&tree, |_| any);
        let dir = IncidentDir::create(temp.path(), tree, Settings::default(), Authority::from_seed([7; 32]), &book);
        let dir = dir.unwrap();
        dir.add_nodes([NodeId(node)], |_| Endpoints { listen: any, api: any }).unwrap();
        assert_eq!(fs::read_dir(temp.path().join("nodes")).unwrap().count(), 1);
        dir.node(NodeId(node)).identity().unwrap()
    });
    assert!(first.0.owns(&second.1));
}

#[test]
fn an_incident_is_never_overwritten() {
    let (temp, _) = incident();
    let again = IncidentDir::init(temp.path(), "1x1x1x1".parse().unwrap(), Settings::default(), 9000);
    assert!(problem(again).contains("already"));
}

#[test]
fn damaged_foreign_and_mistyped_files_are_named() {
    let ((_temp, dir), (_other_temp, other)) = (incident(), incident());
    let folder = dir.node(NodeId::IC);
    let file = |name| folder.path().join(name);

    fs::write(file("addresses.txt"), "# fine\nic 127.0.0.1:1\nd1 nowhere\n").unwrap();
    assert!(problem(AddressBook::read(&folder.addresses_path(), &dir.incident().founding)).contains("line 3"));
    fs::write(file("api.token"), "\n").unwrap();
    assert!(problem(folder.token()).contains("at least 16"));
    fs::copy(other.node(NodeId::IC).path().join("node.key"), file("node.key")).unwrap();
    assert!(problem(folder.identity()).contains("another incident"));
    fs::write(file("settings.toml"), "[radio]\nmtu = 20\n").unwrap();
    assert!(problem(folder.identity()).contains("settings.toml: mtu is 20"));
    let mut bytes = fs::read(file("directory.bin")).unwrap();
    bytes[45] ^= 1;
    fs::write(file("directory.bin"), bytes).unwrap();
    assert!(problem(folder.identity()).contains("directory.bin: the file is damaged"));
}

#[test]
fn a_claim_outlasts_the_removal_of_data() {
    let (_temp, dir) = incident();
    let folder = dir.node(NodeId::IC);
    let claim = folder.claim().unwrap();
    fs::remove_dir_all(folder.data()).unwrap();
    assert!(problem(folder.claim()).contains("another process"));
    drop(claim);
    folder.claim().unwrap();
}

fn enrolled(ic: &NodeFolder) -> echelon_api::Enrolled {
    let (incident, credentials) = ic.identity().unwrap();
    let device = NodeId(incident.tree.spares_in(NodeId(3)).iter().next().unwrap());
    let (name, kind) = ("Drone".to_owned(), String::new());
    let newcomer =
        Newcomer { device, name, kind, capabilities: Default::default(), replaces: Vec::new(), moves: Vec::new() };
    let key = credentials.for_newcomer(Amendment::sign(Edit::Enrol(newcomer.into()), &credentials).into()).to_text();
    echelon_api::Enrolled { device: "Drone".to_owned(), crew: "d1-s1-c1".to_owned(), key, ..Default::default() }
}

#[test]
fn an_enrolment_that_is_repeated_makes_its_folder_whole_and_then_leaves_it_alone() {
    let (temp, dir) = incident();
    let (key, card, book) =
        (enrolled(&dir.node(NodeId(0))), temp.path().join("card"), temp.path().join("addresses.txt"));
    let prepare = |request: &str| SpareFolder::prepare(temp.path(), "Drone", Some(&card), Some(request.to_owned()));
    let (first, addresses) = (prepare("k").unwrap(), fs::read(&book).unwrap());
    fs::remove_file(&book).unwrap();
    assert!(first.fill(&key, None).is_err() && !card.exists(), "half a folder would pass for a whole one");
    fs::write(&book, addresses).unwrap();

    let token = || fs::read(prepare("k").unwrap().fill(&key, None).unwrap().path().join("api.token")).unwrap();
    assert_eq!(token(), token());
    assert!(card.join("addresses.txt").exists());
    assert_eq!(
        prepare("k").unwrap().first_result(),
        Some(key),
        "a restored ic would take the repeat for a new request"
    );
    assert!(problem(prepare("another")).contains("exists"));
}
