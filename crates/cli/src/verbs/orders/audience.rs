//! An order to a list or an area: how it is named, and whom it is for.

mod outline;

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use echelon_api::{Area, NewCommand, Preview};

use crate::output::{line, lines};
use crate::verbs::caveats::{warn_if_partial, warn_if_stale};

#[derive(clap::Args)]
pub struct AudienceArgs {
    /// Another unit or device that the same order is for. Give it once for each
    #[arg(long, value_name = "TARGET")]
    and: Vec<String>,
    /// A GeoJSON file of one polygon or several, such as a published zone. The order is then only for those of the target who are
    /// in it, or can't tell
    #[arg(long, value_name = "FILE", conflicts_with = "and")]
    area: Option<PathBuf>,
    /// Show whom it would be for, and give no order
    #[arg(long, conflicts_with = "wait")]
    pub preview: bool,
}

fn read_area(file: &Path) -> Result<Area> {
    let bytes = std::fs::read(file)?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let convert = "convert it first, as with `ogr2ogr -t_srs EPSG:4326 area.geojson FILE`";
    ensure!(!(text.trim_start().starts_with('<') && text.contains("<kml")), "it is KML; {convert}");
    ensure!(!bytes.starts_with(b"PK"), "it is a zip file, such as KMZ or a shapefile; {convert}");
    let outline = outline::covering(Area::parts_of(serde_json::from_str(&text)?).map_err(anyhow::Error::msg)?)?;
    // With `--json`, standard output is the reply alone. A note that can't be written must not hold up the order.
    outline.note.inspect(|note| _ = writeln!(io::stderr(), "{note}"));
    Ok(outline.area)
}

impl AudienceArgs {
    pub fn narrow(&self, mut command: NewCommand) -> Result<NewCommand> {
        // With an area, the node would take an empty target for the whole of the issuer's unit.
        ensure!(
            !command.target.is_empty() || !command.replaces.is_empty(),
            "no order was given, as its target is empty; name a unit or a device"
        );
        if !self.and.is_empty() {
            command.targets = [&[std::mem::take(&mut command.target)], &self.and[..]].concat();
        }
        if let Some(file) = &self.area {
            let why = || format!("no order was given, as {} can't be read as a GeoJSON area", file.display());
            command.area = Some(read_area(file).with_context(why)?);
        }
        Ok(command)
    }
}

fn names(title: &str, names: &[String]) -> Result<()> {
    if names.is_empty() {
        return Ok(());
    }
    line("")?;
    line(format_args!("{title} ({}):", names.len()))?;
    lines(names.iter().cloned())
}

pub fn warn_of_others(others_inside: &[String], target: &str) -> Result<()> {
    names(&format!("LEFT OUT: last seen in the area, but not in {target}"), others_inside)
}

pub fn show(preview: &Preview, command: &NewCommand) -> Result<()> {
    line(format_args!("No order was given. It would be for {} devices.", preview.devices))?;
    if command.area.is_some() {
        line(format_args!("{} more were last seen outside the area. Each decides by its own fix.", preview.outside))?;
    }
    names(if command.area.is_some() { "Last seen in the area, or near it" } else { "Devices" }, &preview.inside)?;
    names("May be in it, with no position from the last minute", &preview.maybe_inside)?;
    warn_of_others(&preview.others_inside, &command.target)?;
    warn_if_partial(preview.partial.as_ref(), "arrivals", None)?;
    warn_if_stale(preview.stale, &preview.unheard)
}
