//! Names the commit for `--version`. Only this crate has the name, so a commit rebuilds no other.

use std::path::Path;
use std::process::Command;

/// `git archive` puts the commit in place of this, as .gitattributes asks.
const ARCHIVED: &str = "$Format:%H$";
const DIGITS: usize = 8;
const SOURCES: [&str; 4] = ["../*/src/*", "../console/web", "../*/Cargo.toml", "../../Cargo.*"];

fn git(arguments: &[&str]) -> Option<String> {
    let ran = Command::new("git").arg("--no-optional-locks").args(arguments).output().ok()?;
    ran.status.success().then(|| String::from_utf8_lossy(&ran.stdout).trim().to_owned())
}

/// Cargo would run this script at every build if the path were missing.
fn watch(path: impl AsRef<Path>) {
    if path.as_ref().exists() {
        println!("cargo::rerun-if-changed={}", path.as_ref().display());
    }
}

fn checked_out() -> Option<String> {
    // A copy of the source may lie in some other project's repository.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    git(&["rev-parse", "--show-prefix"]).filter(|folder| folder == "crates/cli/")?;
    let branch = git(&["symbolic-ref", "HEAD"]);
    let names = ["HEAD", "logs/HEAD"].into_iter().chain(branch.as_deref());
    names.filter_map(|name| git(&["rev-parse", "--git-path", name])).for_each(watch);
    std::fs::read_dir("..").ok()?.flatten().for_each(|folder| watch(folder.path().join("src")));
    ["../console/web", "../../Cargo.lock"].into_iter().for_each(watch);

    let changes = git(&[&["status", "--porcelain", "--untracked-files=no", "--"], &SOURCES[..]].concat())?;
    Some(format!(
        "{}{}",
        git(&["rev-parse", "HEAD"])?.get(..DIGITS)?,
        if changes.is_empty() { "" } else { " with changes" }
    ))
}

fn main() {
    watch("build.rs");
    let commit = if ARCHIVED.starts_with('$') { checked_out() } else { Some(ARCHIVED[..DIGITS].to_owned()) };
    println!("cargo::rustc-env=ECHELON_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
