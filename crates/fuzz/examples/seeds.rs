//! Writes each target's first inputs where `cargo fuzz` looks for them.

use std::path::Path;
use std::{fs, io};

fn main() -> io::Result<()> {
    for (name, _, inputs) in echelon_fuzz::seeds() {
        let corpus = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(name);
        fs::create_dir_all(&corpus)?;
        (0..).zip(inputs).try_for_each(|(number, input)| fs::write(corpus.join(format!("seed-{number}")), input))?;
    }
    Ok(())
}
