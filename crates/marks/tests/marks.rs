//! The folder, and servers that misbehave. testing/faults/tests/test_marks_bucket.py has a real one.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    path::Path,
    thread,
};

use quorumwatch_marks::{Error, MarkStore, Shelf, Version, require_chosen};
use wire::{BucketUrl, ClusterFile, ClusterId, Marks};

const SECRET: &str = "a-secret-key";
const TOKEN: &str = "a-session-token";

fn file(network: &str, hosts: [&str; 5], top: &str) -> Result<ClusterFile, String> {
    let sweep = match network {
        "bitcoin" => "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4",
        _ => "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080",
    };
    let mut text = format!("version = 1\nnetwork = {network:?}\nsweep_address = {sweep:?}\n{top}\n");
    text += "chain.url = \"http://127.0.0.1:1\"\n";
    for (port, host) in (2..).zip(hosts) {
        text += &format!("[[replica]]\naddress = \"{host}:{port}\"\nzone = \"{port}\"\n");
    }
    text.parse()
}

fn local(network: &str, top: &str) -> ClusterFile {
    file(network, ["127.0.0.1"; 5], top).unwrap()
}

fn folder_in(root: &Path) -> MarkStore {
    MarkStore::of(&local("regtest", "marks = \"./marks\""), root).unwrap()
}

/// A bucket on loopback that answers each request with what `answer` makes of its head.
fn bucket(bundle: &Path, answer: impl FnMut(&str) -> (u16, String) + Send + 'static) -> MarkStore {
    let marks = format!("marks = \"{}/bucket/prefix\"", server(bundle, answer));
    MarkStore::of(&local("bitcoin", &marks), bundle).unwrap()
}

/// Returns its URL, and gives the bundle keys for it.
fn server(bundle: &Path, mut answer: impl FnMut(&str) -> (u16, String) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for stream in listener.incoming() {
            let (mut reader, mut head) = (BufReader::new(stream.unwrap()), String::new());
            while reader.read_line(&mut head).unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            reader.read_exact(&mut vec![0; length.unwrap_or(0)]).unwrap();
            let (status, body) = answer(&head);
            let fixed = "etag: \"1\"\r\nlast-modified: Sun, 10 Jan 2027 04:00:00 GMT\r\nconnection: close";
            let length = body.len();
            _ = write!(
                reader.get_mut(),
                "HTTP/1.1 {status} \r\n{fixed}\r\ncontent-length: {length}\r\n\r\n{body}"
            );
        }
    });
    let keys = format!(
        "[default]\naws_access_key_id = id\naws_secret_access_key = {SECRET}\naws_session_token={TOKEN}"
    );
    for name in ["bucket-keys", "backup-keys"] {
        wire::write_private(&bundle.join(name), &keys).unwrap();
    }
    url
}

fn shelf_at(server: &str, bundle: &Path) -> Shelf {
    Shelf::new(&format!("{server}/backups").parse().unwrap(), ClusterId([7; 16]), bundle)
}

fn refusal(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code></Error>"))
}

#[test]
fn a_folder_takes_only_puts_whose_condition_holds() {
    let root = tempfile::tempdir().unwrap();
    let marks = folder_in(root.path());
    assert_eq!(marks.get("a").unwrap(), None);
    let first = marks.swap("a", None, b"1").unwrap().unwrap();
    assert_eq!(marks.swap("a", None, b"2").unwrap(), None);
    assert_eq!(marks.swap("b", Some(&first), b"2").unwrap(), None);
    let second = marks.swap("a", Some(&first), b"2").unwrap().unwrap();
    assert_eq!(marks.swap("a", Some(&first), b"3").unwrap(), None);
    let found = folder_in(root.path()).get("a").unwrap().unwrap();
    assert_eq!((found.bytes, found.version), (b"2".to_vec(), second));
    (0..2).for_each(|_| marks.prove("check").unwrap());
}

#[test]
fn rivals_for_a_folder_lose_no_swap() {
    let root = tempfile::tempdir().unwrap();
    let count_up = || {
        let marks = folder_in(root.path());
        let won = (0..20).filter(|_| {
            let (count, version) =
                marks.get("a").unwrap().map(|found| (found.bytes[0], found.version)).unzip();
            marks.swap("a", version.as_ref(), &[count.unwrap_or(0) + 1]).unwrap().is_some()
        });
        won.count() as u8
    };
    let won: u8 =
        thread::scope(|scope| [(); 4].map(|()| scope.spawn(count_up)).map(|rival| rival.join().unwrap()))
            .iter()
            .sum();
    assert_eq!(folder_in(root.path()).get("a").unwrap().unwrap().bytes, [won]);
}

#[test]
fn a_call_to_a_folder_that_hangs_ends_and_holds_up_no_later_one() {
    let root = tempfile::tempdir().unwrap();
    let marks = folder_in(root.path());
    marks.get("a").unwrap();
    let lock = fs::File::open(root.path().join("marks/a.lock")).unwrap();
    lock.lock().unwrap();
    assert!(matches!(marks.swap("a", None, b"late"), Err(Error::Slow(_))));
    assert!(matches!(marks.get("a"), Err(Error::Slow(_))));
    lock.unlock().unwrap();
    let found = std::iter::repeat_with(|| marks.get("a")).find_map(Result::ok).unwrap();
    assert_eq!(found.unwrap().bytes, b"late");
}

#[test]
fn a_server_that_ignores_the_condition_is_unfit() {
    let root = tempfile::tempdir().unwrap();
    let cause = bucket(root.path(), |_| (200, String::new())).prove("check").unwrap_err();
    assert!(cause.to_string().contains("took a stale put"), "{cause}");
}

#[test]
fn a_missing_bucket_is_a_failure_and_a_missing_object_is_not() {
    let root = tempfile::tempdir().unwrap();
    let lacking = |code| bucket(root.path(), move |_| (404, format!("<Error><Code>{code}</Code></Error>")));
    assert_eq!(lacking("NoSuchKey").get("a").unwrap(), None);
    let cause = lacking("NoSuchBucket").get("a").unwrap_err().to_string();
    assert_eq!(cause, "the server answered 404 Not Found (NoSuchBucket)");
}

#[test]
fn a_proxys_404_is_neither_an_absent_object_nor_a_refused_put() {
    let root = tempfile::tempdir().unwrap();
    let marks = bucket(root.path(), |_| (404, "404 page not found".to_owned()));
    assert_eq!(marks.get("a").unwrap_err().to_string(), "the server answered 404 Not Found");
    marks.swap("a", Some(&Version("1".to_owned())), b"2").unwrap_err();
    let emptied = bucket(root.path(), |_| (404, "<Error><Code>NoSuchKey</Code></Error>".to_owned()));
    assert_eq!(emptied.swap("a", Some(&Version("1".to_owned())), b"2").unwrap(), None);
}

#[test]
fn a_check_tries_again_when_the_server_asks_for_that() {
    let (root, mut statuses) = (tempfile::tempdir().unwrap(), [200, 200, 429, 200, 503].into_iter());
    let marks = bucket(root.path(), move |_| (statuses.next().unwrap_or(200), String::new()));
    let cause = marks.prove("check").unwrap_err();
    assert!(cause.to_string().contains("took a stale put"), "{cause}");
}

#[test]
fn a_refusal_that_echoes_the_request_shows_no_key() {
    let root = tempfile::tempdir().unwrap();
    for wrapping in ["", "<Code>SignatureDoesNotMatch</Code>"] {
        let marks = bucket(root.path(), move |head| {
            assert!(
                head.starts_with("PUT /bucket/prefix/a ") && head.contains(TOKEN) && !head.contains(SECRET)
            );
            (403, format!("{wrapping}{}", head.lines().find(|line| line.contains(TOKEN)).unwrap()))
        });
        let cause = marks.swap("a", None, b"1").unwrap_err().to_string();
        assert!(cause.contains("403") && !cause.contains(TOKEN), "{cause}");
    }
}

#[test]
fn with_no_keys_or_bad_ones_nothing_is_sent() {
    let root = tempfile::tempdir().unwrap();
    let (marks, keys) = (bucket(root.path(), |head| panic!("{head}")), root.path().join("bucket-keys"));
    for (text, cause) in [
        ("[one]\n[other]\naws_access_key_id = id\naws_secret_access_key = hidden", "the profile [default]"),
        ("[hidden", "not a credentials file"),
        ("AWS_ACCESS_KEY_ID=é\u{7}\nAWS_SECRET_ACCESS_KEY=hidden", "not ASCII"),
    ] {
        wire::write_private(&keys, text).unwrap();
        let said = marks.get("a").unwrap_err().to_string();
        assert!(said.contains(cause) && !said.contains("hidden"), "{said}");
    }
}

#[test]
fn keys_are_read_as_people_save_them() {
    let root = tempfile::tempdir().unwrap();
    for text in [
        "[default]\n# Ours.\naws_access_key_id = id # Since May.\naws_secret_access_key = s\naws_session_token = a#b;c",
        "[only]\naws_access_key_id = \"id\"\naws_secret_access_key = 's'\naws_session_token = 'a#b;c' ; Quoted.",
        "export AWS_ACCESS_KEY_ID=id\nexport AWS_SECRET_ACCESS_KEY=s\nexport AWS_SESSION_TOKEN=\"a#b;c\"",
    ] {
        let marks =
            bucket(root.path(), |head| match head.contains("Credential=id/") && head.contains(": a#b;c\r") {
                true => refusal(404, "NoSuchKey"),
                false => refusal(403, "InvalidAccessKeyId"),
            });
        wire::write_private(&root.path().join("bucket-keys"), text).unwrap();
        assert_eq!(marks.get("a").expect(text), None);
    }
}

#[test]
fn a_comment_in_place_of_a_token_is_no_token() {
    let root = tempfile::tempdir().unwrap();
    for comment in ["# none", "#none", "; none"] {
        let marks = bucket(root.path(), |head| match head.contains("x-amz-security-token") {
            true => refusal(403, "InvalidToken"),
            false => refusal(404, "NoSuchKey"),
        });
        let text =
            format!("aws_access_key_id = id\naws_secret_access_key = #s\naws_session_token = {comment}");
        wire::write_private(&root.path().join("bucket-keys"), &text).unwrap();
        assert_eq!(marks.get("a").expect(comment), None);
    }
}

#[test]
fn a_proxys_404_does_not_say_that_the_backup_has_no_copy() {
    let root = tempfile::tempdir().unwrap();
    let find = |body: &'static str| {
        shelf_at(&server(root.path(), move |_| (404, body.to_owned())), root.path()).find("channels")
    };
    assert_eq!(find("<Code>NoSuchKey</Code>").unwrap(), None);
    find("404 page not found").unwrap_err();
}

#[test]
fn the_backups_requests_are_repeated_and_its_puts_have_checksums() {
    let (root, mut statuses) = (tempfile::tempdir().unwrap(), [500].into_iter());
    let server = server(root.path(), move |head| {
        (statuses.next().unwrap_or(if head.contains("x-amz-checksum-") { 200 } else { 400 }), String::new())
    });
    shelf_at(&server, root.path()).upload("channels", tempfile::tempfile().unwrap().take(0)).unwrap();
}

#[test]
fn keys_that_can_make_any_kind_of_put_beside_the_marks_are_refused() {
    let root = tempfile::tempdir().unwrap();
    let judge = |answer: fn(&str) -> (u16, String)| {
        let server = server(root.path(), answer);
        shelf_at(&server, root.path()).require_out_of_reach(&format!("{server}/marks").parse().unwrap())
    };
    fn only_if(is_allowed: bool, status: u16) -> (u16, String) {
        if is_allowed { (status, String::new()) } else { refusal(403, "AccessDenied") }
    }
    for verdict in [
        judge(|head| only_if(head.contains("\nif-match"), 412)),
        judge(|head| only_if(head.contains("\nif-none-match"), 200)),
        judge(|head| only_if(!head.contains("\nif-"), 200)),
    ] {
        assert!(matches!(verdict, Err(Error::KeysReachMarks)), "{verdict:?}");
    }
    judge(|_| refusal(403, "AccessDenied")).unwrap();
    judge(|_| refusal(404, "NoSuchBucket")).unwrap();
    let unknown = judge(|_| (404, "404 page not found".to_owned())).unwrap_err();
    assert!(unknown.to_string().contains("the bucket marks"), "{unknown}");
}

#[test]
fn marks_under_another_name_are_sought_only_on_the_backups_server() {
    let root = tempfile::tempdir().unwrap();
    let elsewhere = format!("{}/marks", server(root.path(), |head| panic!("{head}"))).parse().unwrap();
    let judge = |name: &'static str| {
        let row = format!("<Key>{name}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified>");
        let list = format!("<ListBucketResult><Contents>{row}</Contents></ListBucketResult>");
        shelf_at(&server(root.path(), move |_| (200, list.clone())), root.path())
            .require_out_of_reach(&elsewhere)
    };
    assert!(matches!(judge("0123-4"), Err(Error::KeysReachMarks)));
    judge("check-backup-keys").unwrap();
}

#[test]
fn another_server_that_has_no_such_bucket_or_no_way_to_it_is_out_of_reach() {
    let root = tempfile::tempdir().unwrap();
    let elsewhere = format!("{}/marks", server(root.path(), |head| panic!("{head}"))).parse().unwrap();
    let judge = |put: u16, list: &'static str| {
        let answer =
            move |head: &str| if head.starts_with("PUT") { (put, String::new()) } else { refusal(404, list) };
        shelf_at(&server(root.path(), answer), root.path()).require_out_of_reach(&elsewhere)
    };
    judge(412, "NoSuchBucket").unwrap();
    assert!(matches!(judge(412, "Other"), Err(Error::KeysReachMarks)));
    [400, 401, 404, 405].into_iter().for_each(|status| judge(status, "Other").unwrap());
    assert!(matches!(judge(429, "Other"), Err(Error::KeysUnjudged { .. })));
}

#[test]
fn a_place_that_is_spelled_out_reads_back_as_itself() {
    for setting in ["s3://bucket", "s3://Bucket/p/q/"] {
        let url: BucketUrl = setting.parse().unwrap();
        for (endpoint, meant) in [
            ("https://Host:443/", "https://host"),
            ("http://[::1]:9", "http://[::1]:9"),
            ("https://host/storage/v1/s3/", "https://host/storage/v1/s3"),
            ("https://host/a%2Fb&c=d+e f", "https://host/a%2Fb&c=d+e%20f"),
        ] {
            let place = url.at(endpoint, "r").unwrap();
            assert_eq!(
                (place.endpoint.as_deref(), &place.bucket, &place.prefix),
                (Some(meant), &url.bucket, &url.prefix)
            );
            assert_eq!(String::from(place.clone()).parse(), Ok(place.clone()));
            assert_eq!(place.at(meant, "r"), Some(place));
        }
        for bad in ["host:9", "s3://host", "https://id:key@host", "https://host?a=b", "https://host#a"] {
            assert_eq!(url.at(bad, "r"), None, "{bad}");
        }
    }
}

#[test]
fn keys_are_judged_at_the_marks_under_an_endpoints_path() {
    let root = tempfile::tempdir().unwrap();
    let server = server(root.path(), |head| match head.starts_with("PUT /v1/s3/marks/ours/") {
        true => (200, String::new()),
        false => refusal(404, "NoSuchBucket"),
    });
    let spelled = |url: &str| url.parse::<BucketUrl>().unwrap().at(&format!("{server}/v1/s3"), "r").unwrap();
    let from_a_status = String::from(spelled("s3://marks/ours")).parse().unwrap();
    let mut shelf = Shelf::new(&spelled("s3://backups"), ClusterId([7; 16]), root.path());
    assert!(matches!(shelf.require_out_of_reach(&from_a_status), Err(Error::KeysReachMarks)));
}

#[test]
fn mainnet_demands_a_choice_and_never_uses_a_folder_of_its_own() {
    let root = tempfile::tempdir().unwrap();
    let chosen = |top| require_chosen(&local("bitcoin", top), root.path());
    assert!(matches!(chosen(""), Err(Error::Unchosen)));
    assert!(matches!(chosen("marks = \"./marks\""), Err(Error::OwnMachine(_))));
    chosen("marks = \"operator\"").unwrap();
    chosen("marks = \"s3://bucket\"").unwrap();
    let own = MarkStore::of(&local("bitcoin", "marks = \"./marks\""), root.path()).unwrap();
    assert!(matches!(own.swap("a", None, b"1"), Err(Error::OwnMachine(_))));
    assert!(!root.path().join("marks").exists());
}

#[test]
fn mainnet_refuses_a_bucket_on_one_of_its_five_machines() {
    let chosen = |host: &str| {
        let cluster =
            file("bitcoin", ["a", "b", "c", "d", "e"], &format!("marks = \"http://{host}:9/bucket\""));
        require_chosen(&cluster.unwrap(), Path::new(""))
    };
    for host in ["127.0.0.1", "[::1]", "localhost", "D"] {
        assert!(matches!(chosen(host), Err(Error::OwnBucket)), "{host}");
    }
    chosen("f").unwrap();
}

#[test]
fn no_other_keys_stand_in_for_a_file_that_is_named() {
    let root = tempfile::tempdir().unwrap();
    let cluster = local("regtest", "marks = \"http://127.0.0.1:1/bucket\"\nbucket_keys_file = \"named\"");
    let cause = MarkStore::of(&cluster, root.path()).unwrap().get("a").unwrap_err();
    assert!(matches!(&cause, Error::KeysFile(file) if file.path.ends_with("named")), "{cause}");
}

#[test]
fn only_a_cluster_on_one_machine_off_mainnet_gets_a_folder_unasked() {
    let marks = |network, hosts| file(network, hosts, "").unwrap().marks_in(Path::new("/cluster/replica0"));
    let beside = Some(Marks::Folder("/cluster/replica0/../marks".into()));
    assert_eq!(marks("regtest", ["127.0.0.1", "127.1.2.3", "localhost", "[::1]", "0.0.0.0"]), beside);
    assert_eq!(marks("regtest", ["box"; 5]), beside);
    assert_eq!(marks("regtest", ["0.0.0.0", "b", "c", "d", "e"]), None);
    assert_eq!(marks("bitcoin", ["127.0.0.1"; 5]), None);
    assert!(MarkStore::of(&local("regtest", "marks = \"operator\""), Path::new("")).is_none());
}

#[test]
fn the_settings_are_kept_as_written_and_slips_are_named() {
    let written =
        local("bitcoin", "marks = \"s3://b/p/q?region=r\"\nmark_every_s = 0.25\nbucket_keys_file = \"k\"");
    assert_eq!(written.to_toml().unwrap().parse(), Ok(written.clone()));
    let Some(Marks::Bucket(url)) = written.marks else { panic!() };
    assert_eq!(
        (url.endpoint, &*url.bucket, &*url.prefix, url.region.as_deref()),
        (None, "b", "p/q", Some("r"))
    );
    for (top, cause) in [
        ("marks = \"operater\"", "marks is a bucket"),
        ("marks = \"https://host\"", "marks is a bucket"),
        ("marks = \"gs://bucket\"", "marks is a bucket"),
        ("marks = \"https://id:hidden@host/bucket\"", "keys out of the URL"),
        ("marks = \"s3://bucket?key=hidden\"", "only option"),
        ("marks = \"s3://bucket?region=a%0Ab\"", "letters, digits"),
        ("mark_every_s = 0", "from 0.05 to 60"),
        ("mark_every_s = nan", "from 0.05 to 60"),
    ] {
        let said = file("bitcoin", ["127.0.0.1"; 5], top).unwrap_err();
        assert!(said.starts_with("line 4") && said.contains(cause) && !said.contains("hidden"), "{said}");
    }
}
