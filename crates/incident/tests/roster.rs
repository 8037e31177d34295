//! Rosters as spreadsheets save them and people type them.

use echelon_incident::{Catalogue, Listing, NodeId, Roster};

const CLEAN: &str = include_str!("roster.csv");
const HEADER: &str = "division,strike_team,crew,device";

fn read(bytes: impl AsRef<[u8]>) -> Result<Roster, String> {
    Roster::read(bytes.as_ref(), Catalogue::default(), 17_000).map_err(|error| error.0)
}

/// The clean roster with each row's cells changed, and written with another delimiter.
fn resaved(delimiter: u8, change: impl Fn(&mut Vec<String>)) -> String {
    let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(Vec::new());
    for record in csv::ReaderBuilder::new().has_headers(false).from_reader(CLEAN.as_bytes()).records() {
        let mut cells = record.unwrap().iter().map(str::to_owned).collect();
        change(&mut cells);
        writer.write_record(cells).unwrap();
    }
    String::from_utf8(writer.into_inner().unwrap()).unwrap()
}

#[test]
fn each_device_is_where_its_row_puts_it_with_what_it_can_do() {
    let Roster { tree, catalogue, qualified, .. } = read(CLEAN).unwrap();
    let lineage = |name| tree.lineage(tree.find(name).unwrap()).skip(1).map(|unit| tree.name(unit)).collect::<Vec<_>>();
    assert_eq!(lineage("Squad Boss"), ["ST 2101C-Crew 1", "ST 2101C", "Alpha", "ic"]);
    assert_eq!(lineage("TNF/E-31 = 50%"), ["#2 Task Force-Crew 1", "#2 Task Force", "Alpha", "ic"]);
    assert_eq!(lineage("Engine 12")[0], "ST 2101C-Engine 12");
    assert_eq!(lineage(".."), ["Hotshots", "Équipe Nord", "Zulu", "ic"]);
    assert_eq!((tree.device_count(), qualified.len()), (7, 3));

    let listing = |name| tree.listing(tree.find(name).unwrap()).unwrap();
    let amounts =
        |pairs: &[(&str, i32)]| pairs.iter().map(|&(name, n)| (catalogue.capability(name).unwrap(), n)).collect();
    let capabilities = amounts(&[("medic", 1), ("pump_lpm", 1900)]);
    assert_eq!(listing("Engine 12"), Listing { name: "Engine 12", kind: "engine", capabilities });
    assert_eq!(listing("Dozer 4").capabilities, amounts(&[("dozer", 1)]));
    assert_eq!(listing(" PEN\u{303}A,  josé").name, "Peña, José");
    assert_eq!(listing("Ｏ’brien & <b>sons</b>").name, "O'Brien & <b>Sons</b>");
    assert_eq!([tree.find("Crew 1"), tree.find("d1")], [None, None]);
}

#[test]
fn no_row_is_invented_or_set_apart_by_how_it_was_typed() {
    let clean = read(format!("{HEADER},notes\nA,S,Tahoe,E1,\nA,S,Tahoe,E2,")).unwrap().tree;
    for second in [
        "division,strike_team,crew,device,notes,\nA,S,Tahoe,E2,",
        "DIVISION,Strike Team,CREW,Call Sign,Notes\nA,S,Tahoe,E2,",
        "A,S, \"Tahoe\",E2,",
        "A,S,Tahoe\u{200e},E2,",
        "A,S,Tahoe,E2,\"\nBring water, food\"",
        "A,S,Tahoe,E2,\"Covers divisions\nA, B, C, D\"",
        "A,S,Tahoe,E2,\"needs:\nfuel, water, food, gloves\"",
    ] {
        assert_eq!(read(format!("{HEADER},notes\nA,S,Tahoe,E1,\n{second}")).unwrap().tree, clean, "{second}");
    }
    let swallowed = "division,strike_team,crew,notes,device\nA,S,C,\"Big Jim,E1\nA,S,C,hose 3\",E2";
    assert!(read(swallowed).unwrap_err().starts_with("row 2: a lone quotation mark"));
    let ics = "Request #,Division/Group,Strike Team/Task Force,Resource Name,Radio Call Sign";
    assert_eq!(read(format!("{ics}\nE-14.1,A,S,Tahoe,E1\nE-14.2,A,S,Tahoe,E2")).unwrap().tree, clean);
}

#[test]
fn untidy_files_give_the_same_incident() {
    let utf_16 = format!("\u{feff}{}", resaved(b'\t', |_| {})).encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        ("a byte-order mark", format!("\u{feff}{CLEAN}")),
        ("semicolons", resaved(b';', |_| {})),
        ("a hint of the separator", format!("sep=;\n{}", resaved(b';', |_| {}))),
        ("CRLF", CLEAN.replace('\n', "\r\n")),
        ("CR", CLEAN.replace('\n', "\r")),
        ("no last newline", CLEAN.trim_end().to_owned()),
        ("accents as separate marks", CLEAN.replace('ñ', "n\u{303}").replacen('É', "E\u{301}", 1)),
        ("blank rows", CLEAN.replace('\n', "\n\n,,,,,,,\n  \n")),
        ("stray spaces", resaved(b',', |cells| cells.iter_mut().for_each(|cell| *cell = format!(" {cell}\u{a0}")))),
        ("doubled spaces", CLEAN.replacen("Crew 1", "Crew  1\u{200b}", 1)),
        ("a title", format!("Ridge Fire; day shift, crew list\n\nDivision,all\n{CLEAN}")),
        ("columns in another order", resaved(b',', |cells| cells.reverse())),
        ("empty columns", resaved(b',', |cells| cells.insert(0, String::new()))),
        (
            "other titles",
            CLEAN.replacen("strike_team,crew,device,kind,medic", "Strike Team,CREW,Call sign,Kind,Medic", 1),
        ),
        ("the header again", format!("{CLEAN}{}", CLEAN.lines().next().unwrap())),
        ("numbers with decimals", CLEAN.replace(",1900,", ",1900.00,")),
    ];
    let clean = read(CLEAN);
    for (what, bytes) in texts.map(|(what, text)| (what, text.into_bytes())).into_iter().chain([("UTF-16", utf_16)]) {
        assert!(read(&bytes) == clean, "{what}: {:?}", read(&bytes).map(|_| "another incident"));
    }
}

#[test]
fn a_ditto_stands_for_the_cell_above_in_any_column() {
    let with = |ditto: &str| {
        let cells = ["A", "S", "C", "engine", "yes"].map(|cell| if ditto.is_empty() { cell } else { ditto });
        let [division, strike, crew, kind, dozer] = cells;
        let rows = ["E2", "DO"].map(|device| format!("{division},{strike},{crew},{device},{kind},{dozer}\n"));
        read(format!("{HEADER},kind,dozer\nA,S,C,E1,engine,yes\n{}", rows.concat()))
    };
    let written_out = with("").unwrap();
    let marks = [r#""""""#, r#""""""""#, "''", "' '", "”", "“”", "„", "″", "〃", "»", "^", "↑", "—”—", "-//-", "-||-"];
    for ditto in marks.into_iter().chain(["Ditto", "ditto.", "-do-", "(same as above)", "As above", "idem", "同上"]) {
        assert!(with(ditto).as_ref() == Ok(&written_out), "{ditto}: {:?}", with(ditto).map(|_| "another incident"));
    }
}

#[test]
fn a_refusal_names_the_row_and_the_cause() {
    let long = "x".repeat(81);
    for (more_columns, rows, expected) in [
        ("", "A,S,C,E1\n\n\nB,T,D,E1", "row 6: device \"E1\" is a duplicate: row 3 has it"),
        ("", "A,S,C,Medic 1\nA,S,C,MEDIC 1", "row 4: device \"MEDIC 1\" is a duplicate: row 3 has it as \"Medic 1\""),
        ("", "A,S,Crew,E1\nA,S,crew,E2", "row 4: crew \"crew\" is \"Crew\" in row 3"),
        ("", "Alpha,S,C,E1\nAlpha.,S,C,E2", "row 4: division \"Alpha.\" is \"Alpha\" in row 3"),
        ("", "A,ST 2101C,C,E1\nA,ST-2101 C,C,E2", "row 4: strike_team \"ST-2101 C\" is \"ST 2101C\" in row 3"),
        ("", "A,S,C,\"E\n1\"\n,S,C,E2", "row 4: division is empty"),
        (
            "",
            "A,S,C,E1\nA,S,,E2\nA,S,C",
            "row 4: crew is empty; fill it in on every row, even under a merged cell\nrow 5: device is empty",
        ),
        ("", "A,S,C,Peña, José", "row 3: \"José\" is past the last column"),
        ("", "〃,S,C,E1", "row 3: division is \"〃\"; there is nothing above it"),
        (",kind", "A,S,C,E1,\nA,S,C,E2,ditto", "row 4: kind is \"ditto\"; there is nothing above it"),
        ("", "A,S,C,E1\nA,S,C,''", "row 4: device \"E1\" is a duplicate"),
        ("", "A,S,C,E1\nA,S,do.,E2", "row 4: crew is \"do.\"; that may mean the one above"),
        ("", "A,S,C,E1\nA,Same,C,E2", "row 4: strike_team is \"Same\"; that may mean the one above"),
        ("", "A,S,C,E1\n—,S,C,E2", "row 4: division is \"—\"; that may mean the one above, or none"),
        ("", "A,S,C,E1\nA,S,\",E2\nA,S,\",E3", "row 4: a lone quotation mark joins several cells"),
        (",notes", "A,S,C,E1,x\nA,S,C,E2,\"\nA,S,C,E3,\"", "row 4: a lone quotation mark joins several cells"),
        ("", "A,S,C,IC", "row 3: \"IC\" is the name of incident command"),
        ("", "A,S,C,E1\nA,T,C,S-C", "row 4: \"S-C\" also names a unit of row 3"),
        ("", &format!("A,S,C,{long}"), "is 81 bytes long"),
        ("", "A,S,C,E\u{1b}[2J", "control code U+001B"),
        ("", "", "there are 0 rows"),
        (",notes", "A,S,C,E1,\"\nA,S,C,E2,\nA,S,C,E3,has 2\" hose", "row 3: a lone quotation mark joins"),
        (",notes,age", "A,S,C,E1,\"tall\nA,S,C,E2,6'2\"\nA,S,C,E3,", "row 3: a lone quotation mark joins"),
        (",kind", "A,S,C, \"Peña, José\"", "row 3: a lone quotation mark joins"),
        ("", "A,S,Tahoe,E1\nA,S,Tahoe\u{200d},E2", "row 4: crew"),
        ("", "A,S,C,E1\nCrew,Strike Team,Division,Call Sign\nC,S,A,E2", "row 4: this header names other columns"),
        (",medic", "A,S,C,E1,x\ndivision,strike_team,crew,device,sawyer\nA,S,C,E2,x", "row 4: this header names"),
        (",notes", "A,S,C,E1,\"tall\nA,S,C,E2,", "row 3: a quotation mark is never closed"),
        (",medic", "A,S,C,E1,maybe", "row 3: medic is \"maybe\"; give yes, no"),
        (",pump_lpm", "A,S,C,E1,1.000", "row 3: pump_lpm is \"1.000\""),
        (",pump_lpm", "A,S,C,E1,-5", "row 3: pump_lpm is \"-5\""),
        (",Crew", "A,S,C,E1,D", "row 2: two columns are named \"Crew\""),
        (",address", "A,S,C,E1,radio.local", "row 3: address is \"radio.local\"; give an IP address"),
        (
            ",address",
            "A,S,C,E1,192.0.2.1\nA,S,C,E2,192.0.2.1:17000",
            "row 4: the address 192.0.2.1:17000 is a duplicate: row 3",
        ),
        (",address", "A,S,C,,192.0.2.1", "row 3: device is empty"),
        (",kind,address", "A,S,C,E1\nA,T,,,relay,192.0.2.1", "row 4: no device is in \"T\""),
        (
            ",kind,address",
            "A,S,C,E1\nA,,,,relay,192.0.2.1\nA,,,,relay,192.0.2.2",
            "row 5: the relay of \"A\" is a duplicate",
        ),
        (",kind,address", ",,,,relay,192.0.2.1", "row 2: no device is listed"),
    ] {
        for newline in ["\n", "\r\n"] {
            let problem = read(format!("Title\n{HEADER}{more_columns}\n{rows}\n").replace('\n', newline)).unwrap_err();
            assert!(problem.contains(expected), "{rows:?}: {problem}");
        }
    }
}

#[test]
fn units_whose_numbers_break_differently_are_two() {
    let tree = read(format!("{HEADER}\nA,S,Crew 1-2,E1\nA,S,Crew 12,E2")).unwrap().tree;
    assert_ne!(tree.find("Crew 1-2").unwrap(), tree.find("Crew 12").unwrap());
}

#[test]
fn a_file_that_is_no_roster_is_told_apart() {
    let windows_1252 = [format!("{HEADER}\nA,S,C,Pe").as_bytes(), b"\xf1a"].concat();
    for (bytes, expected) in [
        (b"".as_slice(), "no row names the columns"),
        (b"Title\ndivision;team;crew;device\nA;S;C;E", "row 2: no column is named strike_team"),
        (b"PK\x03\x04", "a workbook"),
        (&windows_1252, "row 2: the text is not valid UTF-8; save the sheet as \"CSV UTF-8\""),
    ] {
        let problem = read(bytes).unwrap_err();
        assert!(problem.contains(expected), "{problem}");
    }
}

#[test]
fn numbers_that_may_not_be_amounts_are_left_out_and_named() {
    let roster = read(format!("{HEADER},type,Phone,Night Vision,notes\nA,S,C,E1,1,5550100,x,tall")).unwrap();
    assert_eq!(roster.unused_columns, ["type", "Phone", "notes"]);
    assert_eq!(roster.catalogue.capabilities[Catalogue::default().capabilities.len()..], ["night_vision"]);
}

#[test]
fn relay_rows_place_units() {
    let rows = ",,,,Relay,192.0.2.1\nA,S,C,,relay,[2001:db8::1]:9\nA,S,C,E1,,192.0.2.3\nA,S,C,E2,,";
    let Roster { tree, addresses, .. } = read(format!("{HEADER},kind,address\n{rows}")).unwrap();
    let named: Vec<_> = addresses.iter().map(|(&node, address)| format!("{} {address}", tree.name(node))).collect();
    assert_eq!(named, ["ic 192.0.2.1:17000", "C [2001:db8::1]:9", "E1 192.0.2.3:17000"]);
}

#[test]
fn each_of_40000_devices_is_found_by_its_name_in_a_small_directory() {
    let row = |n: u32| format!("Division {},Team {},Crew {},Firefighter {n}\n", n / 2_100, n / 105, n / 21 % 5);
    let tree = read(format!("{HEADER}\n{}", (0..40_000).map(row).collect::<String>())).unwrap().tree;
    assert_eq!(tree.name(NodeId(tree.node_count() - 1)), "Firefighter 39999");
    assert!(tree.nodes().step_by(7).all(|node| tree.find(&tree.name(node)) == Some(node)));
    assert!(postcard::to_stdvec(tree.listings().unwrap()).unwrap().len() < 256 << 10);
}

#[test]
fn no_list_above_the_header_is_taken_for_a_title_nor_a_header_for_a_device() {
    let (radio, alpha, echo) = ("Division,Strike Team,Crew,Radio", "Alpha,S,C,A1", "Echo,T,D,E1");
    for (lines, expected) in [
        (vec!["Title", alpha, HEADER, echo], "row 2: this looks like a part of the roster"),
        (vec![radio, alpha, HEADER, echo], "row 1: this looks like a part of the roster"),
        (vec![",S,C,A1", HEADER, echo], "row 1: this looks like a part of the roster"),
        (vec!["Alpha;S;C;A1", HEADER, echo], "row 1: this looks like a part of the roster"),
        (vec!["Alpha, S, C, A1", "Alpha, S, C, A2", HEADER, echo], "row 1: this looks like a part of the roster"),
        (vec![HEADER, alpha, "Branch,Team,Engine,Device", echo], "row 3: this header names other columns"),
        (vec![HEADER, alpha, radio, echo], "row 3: this header names other columns"),
        (vec![HEADER, alpha, "Division,Team,Crew,Radio", echo], "row 3: this header names other columns"),
        (vec![&HEADER.replace(',', ";"), "Alpha;S;C;A1", HEADER, echo], "row 1: this looks like a part of the roster"),
    ] {
        let problem = read(lines.join("\n")).unwrap_err();
        assert!(problem.contains(expected), "{lines:?}: {problem}");
    }
    let form = ["Incident:,Ridge Fire,Date:,August 1", "Division:,Echo,Crew:,all", HEADER, echo];
    let sentence = ["Ridge Fire, Placer County, August 1, 2026", HEADER, echo];
    let titled_cells = ["division,strike_team,crew,device,kind", "Echo,Task Force,D,E1,crew"];
    for lines in [&form[..], &sentence, &titled_cells] {
        assert!(read(lines.join("\n")).unwrap().tree.find("E1").is_some(), "{lines:?}");
    }
}

#[track_caller]
fn assert_refused(text: String, expected: &str) {
    let problem = read(&text).map(|_| "an incident");
    assert!(problem.as_ref().is_err_and(|problem| problem.contains(expected)), "{text:?}: {problem:?}");
}

#[test]
fn what_a_spreadsheet_writes_for_a_missing_value_names_nothing() {
    for error in ["#N/A", "#REF!", "#NAME?", "#DIV/0!", "#¡VALOR!", "#NV", "#Н/Д", "#n/a", "Err:502", "=B2", "####"]
    {
        for row in ["@,S,C,E2", "A,@,C,E2", "A,S,@,E2", "A,S,C,@"] {
            assert_refused(format!("{HEADER}\nA,S,C,E1\n{}", row.replace('@', error)), "mend its formula");
        }
    }
    for blank in ["N/A", "n.a.", "None", "NULL", "NaN", "(blank)", "TBD"] {
        assert_refused(format!("{HEADER}\nA,S,C,E1\nA,{blank},C,E2"), "row 3: strike_team is");
    }
    read(format!("{HEADER},notes\n#1,#2 TF,#A,#E12,#N/A\n#1,#2 TF,#Alpha,Nan,")).unwrap();
}

#[test]
fn punctuation_zeros_and_accents_make_no_second_unit() {
    for (first, second) in [
        ("ST 2101", "S/T 2101"),
        ("Crew 1", "Crew 01"),
        ("Crew 0", "Crew 00"),
        ("E1-2", "E001/02"),
        ("Crew 1", "Crew (1)*"),
        ("Crew 1", "Crew·1"),
        ("Équipe", "Equipe"),
    ] {
        assert_refused(format!("{HEADER}\nA,S,{first},E1\nA,S,{second},E2"), "in row 2; spell it one way");
    }
    read(format!("{HEADER}\nA,S,Crew 1,E1\nA,S,Crew 10,E2\nA,S,Crew 101,E3\nA,S,Crew 11,E4\nA,S,Crew,E5")).unwrap();
    read(format!("{HEADER}\nA,S,C,E1\nÅ,S,C,E2\nÄ,S,C,E3\nDivision N,S,C,E4\nDivision Ñ,S,C,E5")).unwrap();
}

#[test]
fn a_comma_in_a_name_shifts_no_column() {
    for rows in [
        "A,S,C,E1,\nA,S,Tahoe, Hotshots,E2,",
        "A,S,C,E1,\nA,S,Tahoe,Hotshots,E2,",
        "A,S,C,E1\nA,S,Tahoe, Hotshots,E2",
        "A,S,C,E1\nA,S,C,Peña, José",
    ] {
        assert_refused(format!("{HEADER},notes\n{rows}"), "put quotation marks around a cell with a comma");
    }
    read(format!("{HEADER},notes\nA,S,C,E1\nA,S,C,E2,tall\nA, S, C, E3, tall\nA,S,C,E4, \"tall\"")).unwrap();
    assert_refused(format!("{HEADER},kind,notes\nA,S,C,E1,engine\nA,S,Tahoe, North,E2"), "may be one cell");
    read(format!("{HEADER},kind,notes\nA, S, C, E1\nA, S, C, E2,, tall")).unwrap();
    read(format!("{HEADER},notes\nA,S,C,E1\nA,S, C,E2,tall").replace(',', "\t")).unwrap();
}

#[test]
fn a_row_that_may_lack_a_middle_cell_is_doubted() {
    let with =
        |row: &str| read(format!("{HEADER},kind,medic\nAlpha,ST 1,Tahoe,Boss,handheld,yes\n{row}")).unwrap().doubts;
    for (row, reading) in [
        ("Alpha,ST 1,Saw 2,handheld,", r#"crew "Saw 2", device "handheld""#),
        ("Alpha,ST 1 Tahoe,Saw 2,Handheld,yes", r#"crew "Saw 2", device "Handheld""#),
        ("ST 1,Tahoe,Saw 2,handheld,,", r#"crew "Saw 2", device "handheld""#),
        ("Alpha,Tahoe,E1,engine,", r#"crew "E1", device "engine""#),
        ("Alpha,0,Air,E1,handheld,\nAlpha,0,Air,E2,handheld,", r#"strike_team "0""#),
    ] {
        assert!(matches!(&with(row)[..], [one] if one.starts_with(&format!("Row 3 reads as {reading},"))), "{row}");
    }
    for row in ["Tahoe,Handheld,,", "Air,Handheld,handheld,", "Air,Drone,drone,no", "Air,Drone,-,", "Tahoe,0,,"] {
        assert_eq!(with(&format!("Alpha,ST 1,{row}")), [""; 0], "{row}");
    }
}

#[test]
fn an_address_is_taken_if_a_node_can_listen_at_it() {
    let with = |address: &str| format!("{HEADER},address\nA,S,C,E1,{address}");
    for (cell, address) in
        [("fe80::1%2", "[fe80::1%2]:17000"), ("[fe80::1%2]:9", "[fe80::1%2]:9"), ("[fd00::1]", "[fd00::1]:17000")]
    {
        assert_eq!(Vec::from_iter(read(with(cell)).unwrap().addresses.into_values()), [address.parse().unwrap()]);
    }
    for cell in ["fe80::1", "[fe80::1]:9", "fe80::1%eth0"] {
        assert_refused(with(cell), "its interface's number");
    }
    for cell in ["224.0.0.1", "ff02::1", "255.255.255.255"] {
        assert_refused(with(cell), "address of a group");
    }
}

#[test]
fn two_names_that_differ_only_in_case_are_one_in_any_script() {
    assert_refused(format!("{HEADER}\nA,S,C,Große 3\nA,S,C,GROSSE 3"), "is a duplicate");
    assert_refused(format!("{HEADER}\nA,S,Αετος,E1\nA,S,ΑΕΤΟΣ,E2"), "spell it one way");
}

#[test]
fn any_of_a_units_rows_gives_its_channel_and_they_must_agree() {
    let sheet = |rows| {
        format!("{HEADER},Channel,Team Channel\nA,Valley,E = 7,Ortiz,,CMD 2\nA,Valley,E = 7,Baker,TAC 4,\n{rows}")
    };
    let on_nets =
        |rows| Roster::read_for(sheet(rows).as_bytes(), Catalogue::default(), 1, true).map_err(|error| error.0);
    let channels = on_nets("A,Valley,E = 7,Chen,tac 4,\nA,Valley,E8,Diaz,,").unwrap().channels;
    assert_eq!(["Valley", "E = 7", "E8"].map(|unit| channels.label(unit)), [Some("CMD 2"), Some("TAC 4"), None]);

    let other = "A,Valley,E = 7,Chen,TAC 5,";
    assert!(on_nets(other).unwrap_err().starts_with(r#"row 4: Channel is "TAC 5", but row 3 has "TAC 4""#));
    assert!(on_nets("A,Valley,E8,Diaz,#REF!,").unwrap_err().contains("write the channel out"));
    assert_eq!(read(sheet(other)).unwrap().unused_columns, ["Channel", "Team Channel"]);
}

#[test]
fn a_dash_or_a_missing_column_skips_a_tier_and_a_dash_for_the_device_lists_an_empty_unit() {
    let roster = read(format!("{HEADER}\n-,-,Ash,a1\n-,-,-,chief\n-,-,Oak,-")).unwrap();
    assert_eq!(roster, read("Crew,Call Sign\nAsh,a1\n-,chief\nOak,-").unwrap());
    let (tree, id) = (&roster.tree, |name| roster.tree.find(name).unwrap());
    assert_eq!(["a1", "chief", "Oak"].map(|name| tree.named_parent(id(name))), ["Ash", "ic", "ic"].map(id).map(Some));
    assert_eq!((tree.device_count(), tree.child_ids(id("Oak")).len(), tree.find("")), (2, 0, None));
    assert!(tree.is_crew(id("Oak")) && roster.doubts.is_empty());

    let ditto = read(format!("{HEADER}\nA,S,C,E1\n-,S,C,E2")).unwrap();
    assert!(ditto.doubts[0].starts_with("Row 3 reads as a second \"S\", in no division"), "{:?}", ditto.doubts);
    assert!(read("Sector,Crew,Device\nN,C,E1\nN,D,E2").unwrap_err().contains("if \"Sector\" is that"));
    assert_eq!(read("Name,Crew,Device\nAnn,C,E1\nBo,C,E2").unwrap().unused_columns, ["Name"]);
}

/// Bugs 2061 and 2212. Exporters put an apostrophe before a cell that a spreadsheet could take for a formula.
#[test]
fn a_dash_that_is_not_plain_is_neither_a_ditto_nor_a_name() {
    for cell in ["'-", "'-'", "’-", "'–", "–", "—", "--", "N/A", "TBD", "none"] {
        for row in [format!("A,{cell},{cell},Dozer"), format!("A,S,Empty,{cell}")] {
            let refusal = read(format!("{HEADER}\nA,S,C,E1\n{row}\n")).map(drop).expect_err(&row);
            assert!(refusal.starts_with("row 3") && refusal.contains("a plain -"), "{refusal}");
        }
    }
}

#[test]
fn a_row_names_the_units_that_its_holder_leads() {
    let file = |leads: [&str; 3]| {
        let rows = ["A,T1,Ash,a1", "A,T2,Ash,a2", "B,T3,Oak,b1"]
            .iter()
            .zip(leads)
            .map(|(row, leads)| format!("{row},{leads}\n"));
        read(format!("division,strike team,crew,device,Leads\n{}", String::from_iter(rows)))
    };
    let Roster { tree, leaders, .. } = file(["a; T2", "ash", "-"]).unwrap();
    let named = |(unit, radios): (NodeId, Vec<NodeId>)| format!("{} {}", tree.name(unit), tree.name(radios[0]));
    assert_eq!(Vec::from_iter(leaders.unwrap().into_iter().map(named)), ["A a1", "T2 a1", "T2-Ash a2"]);
    for stranger in ["Elm", "B", "a2"] {
        assert!(file([stranger, "", ""]).unwrap_err().starts_with("row 2: leads is"), "{stranger}");
    }
    let ticked = file(["yes", "", "no"]).unwrap();
    assert!(ticked.leaders.is_none() && ticked.catalogue.capabilities.contains(&"leads".to_owned()));
}

#[test]
fn a_rate_whose_mark_may_part_thousands_is_refused() {
    let rates = |cell: &str| {
        let roster = read(format!("crew;device;kind;kbps\nAsh;;relay;{cell}\nAsh;a1;-;\n"))?;
        Ok::<Vec<f64>, String>(roster.kbps.into_values().collect())
    };
    for (cell, kbps) in [("1000", 1000.0), ("1.00E+03", 1000.0), ("9.6", 9.6), ("9,6", 9.6), ("19.20", 19.2)] {
        assert_eq!(rates(cell), Ok(vec![kbps]), "{cell}");
    }
    for cell in ["1.000", "1,000", "2.048", "1.000.000", "1.000,5"] {
        assert!(rates(cell).is_err_and(|problem| problem.contains("plain digits")), "{cell}");
    }
}
