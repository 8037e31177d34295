//! `record`

use anyhow::Result;
use echelon_api::{RecordFormat, RecordQuery};

use crate::session::SessionArgs;

#[derive(clap::Args)]
#[command(mut_arg("json", |json| json.help("Print JSON Lines in place of CSV")))]
pub struct RecordArgs {
    /// Only this unit, and each unit and device that has ever been in it
    #[arg(long)]
    unit: Option<String>,
    /// Only the radios that have had this name
    #[arg(long)]
    device: Option<String>,
    /// Only this order or mayday
    #[arg(long)]
    id: Option<String>,
    /// From this time on, such as 2027-08-14, 2027-08-14T15:30Z or 2027-08-14T08:30-07:00. Without an offset it is in UTC
    #[arg(long, value_name = "TIME")]
    from: Option<String>,
    /// Before this time. A date alone includes that whole day
    #[arg(long, value_name = "TIME")]
    to: Option<String>,
    #[command(flatten)]
    session: SessionArgs,
}

pub fn record(RecordArgs { unit, device, id, from, to, session }: RecordArgs) -> Result<()> {
    let session = session.open()?;
    let format = session.json.then_some(RecordFormat::Jsonl);
    session.download_record(&RecordQuery { unit, device, id, from, to, after: None, format }, |text| {
        crate::output::file_text(text, session.json)
    })
}
