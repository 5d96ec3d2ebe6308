use super::*;

fn begin(path: &Path, text: &str) -> io::Result<OutputFile> {
    let mut file = OutputFile::create(path, |_| io::Result::Ok(()))?;
    file.write_all(text.as_bytes()).map(|()| file)
}

#[test]
fn a_run_that_was_paused_with_the_draft_open_does_not_hold_the_finished_file() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("fri");
    let first = begin(&path, "sales")?;
    let draft = first.draft.path().to_owned();
    let paused = File::options().write(true).open(&draft)?;
    assert!(begin(&path, "other").is_err_and(|error| error.to_string().contains("another run")));
    first.finish()?;
    assert!(!draft::hold(&paused, &draft, IfTaken::Fail)?);
    assert_eq!(fs::read_to_string(path)?, "sales");
    Ok(())
}

#[test]
fn a_draft_that_a_kill_left_as_a_second_name_goes_and_the_file_stays() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("fri");
    let first = begin(&path, "sales")?;
    let draft = first.draft.path().to_owned();
    first.finish()?;
    fs::hard_link(&path, &draft)?;
    assert!(begin(&draft, "other").is_err(), "an output has a draft's name");
    drop(begin(&path, "other")?);
    assert_eq!(fs::read_to_string(path)?, "sales");
    assert_eq!(fs::read_dir(directory.path())?.count(), 1);
    Ok(())
}

#[test]
fn a_file_that_appears_meanwhile_stays_and_so_do_those_that_must_agree_with_it() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let [orders, ledger] = ["orders", "ledger"].map(|name| directory.path().join(name));
    fs::write(&orders, "old")?;
    let files = vec![begin(&orders, "new")?, begin(&ledger, "new")?];
    fs::write(&ledger, "an archive")?;
    assert!(OutputFile::finish_together(files).is_err());
    assert_eq!([fs::read_to_string(orders)?, fs::read_to_string(ledger)?], ["old", "an archive"]);
    Ok(())
}

#[test]
fn a_file_that_cannot_get_its_name_leaves_all_the_earlier_ones() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let [orders, ledger] = ["orders", "ledger"].map(|name| directory.path().join(name));
    fs::write(&orders, "old orders")?;
    fs::write(&ledger, "old ledger")?;
    let files = vec![begin(&orders, "new")?, begin(&ledger, "new")?];
    fs::remove_file(files[1].draft.path())?;
    assert!(OutputFile::finish_together(files).is_err());
    assert_eq!([fs::read_to_string(&orders)?, fs::read_to_string(&ledger)?], ["old orders", "old ledger"]);

    OutputFile::finish_together(vec![begin(&orders, "new")?, begin(&ledger, "new")?])?;
    assert_eq!([fs::read_to_string(orders)?, fs::read_to_string(ledger)?], ["new", "new"]);
    assert_eq!(fs::read_dir(directory.path())?.count(), 2);
    Ok(())
}

#[test]
fn writers_of_a_small_file_take_turns() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let path = &directory.path().join("cluster.toml");
    std::thread::scope(|threads| {
        for letter in ["a", "b", "c", "d"] {
            threads.spawn(move || {
                for _ in 0..10 {
                    write(path, &letter.repeat(1000), Readers::Anybody).unwrap();
                    let text = fs::read_to_string(path).unwrap();
                    assert_eq!(text, text[..1].repeat(1000));
                }
            });
        }
    });
    Ok(())
}
