//! `GET /v1/record`: the node's pages, joined into one file at the pace of its reader.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use echelon_api::{ApiError, RecordFormat, RecordLine, RecordQuery, Request, body_of};
use hyper::body::Frame;
use tokio::sync::mpsc;

use super::backlog::Account;
use super::reply::to_json;
use crate::handle::Handle;

/// Without the mark at its start, Excel would not read the file as UTF-8.
const CSV_HEAD: &str = "\u{feff}time,what,id,device,text,unit,by,kind,to,expires_s,start,ms\r\n";

/// An error breaks the connection off, so that no reader takes part of the record for all of it.
pub struct Body(mpsc::Receiver<Result<Bytes, ApiError>>);

impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = ApiError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, ApiError>>> {
        self.0.poll_recv(context).map(|chunk| chunk.map(|bytes| bytes.map(Frame::data)))
    }
}

/// The file's media type and extension.
pub fn file_type(format: RecordFormat) -> (&'static str, &'static str) {
    match format {
        RecordFormat::Csv => ("text/csv; charset=utf-8", "csv"),
        RecordFormat::Jsonl => ("application/jsonl", "jsonl"),
    }
}

/// A spreadsheet runs a cell that begins like a formula, unless an apostrophe comes first.
fn as_text(cell: Option<String>) -> Option<String> {
    let is_formula = |text: &str| text.starts_with(['\t', '\r']) || text.trim_start().starts_with(['=', '+', '-', '@']);
    cell.map(|text| if is_formula(&text) { format!("'{text}") } else { text })
}

fn spell(format: RecordFormat, lines: Vec<RecordLine>, out: &mut Vec<u8>) {
    if format == RecordFormat::Jsonl {
        return lines.iter().for_each(|line| out.extend(to_json(line).into_iter().chain(*b"\n")));
    }
    let mut sheet = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(out);
    for RecordLine { time, what, id, device, text, unit, by, kind, to, expires_s, start, ms } in lines {
        let cells = [id, device, text, unit, by, kind, to].map(as_text);
        sheet.serialize((time, what, cells, expires_s, start, ms)).expect("a vector takes any row");
    }
}

/// The first page is read at once, so that a query that is refused gets its status.
pub async fn open(node: Handle, query: RecordQuery, account: Account) -> Result<Body, ApiError> {
    let mut page = node.call(Request::Record(query.clone())).await.map(body_of!(Record))?;
    let format = query.format.unwrap_or_default();
    let mut bytes = if format == RecordFormat::Csv { CSV_HEAD.into() } else { Vec::new() };
    let (out, chunks) = mpsc::channel(1);
    tokio::spawn(async move {
        loop {
            spell(format, page.lines, &mut bytes);
            out.send(Ok(account.hold(std::mem::take(&mut bytes)))).await.ok()?;
            let rest = RecordQuery { after: Some(page.next?), ..query.clone() };
            match node.call(Request::Record(rest)).await.map(body_of!(Record)) {
                Ok(next) => page = next,
                Err(error) => return out.send(Err(error)).await.ok(),
            }
        }
    });
    Ok(Body(chunks))
}
