//! The logs of the commands that keep running.

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

const LINES_WAITING_MAX: usize = 256;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    /// A line of text, with `key=value` fields
    Text,
    /// A JSON object on each line
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct LogArgs {
    /// The least that is logged to standard error: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "ECHELON_LOG", default_value = "info")]
    log: tracing::Level,
    /// How each entry is written
    #[arg(long, value_name = "FORMAT", env = "ECHELON_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

impl LogArgs {
    /// Lines are written on a thread of their own, and dropped if it falls behind, so that a stuck log holds up no
    /// order. Dropping the guard writes the last ones.
    pub fn start(&self) -> WorkerGuard {
        let (writer, guard) =
            NonBlockingBuilder::default().buffered_lines_limit(LINES_WAITING_MAX).finish(std::io::stderr());
        // Reporting a failure to log would panic when the log is on a full disk.
        let logger = tracing_subscriber::fmt().log_internal_errors(false);
        let logger = logger.with_writer(writer).with_max_level(self.log).with_target(false);
        match self.log_format {
            Format::Text => logger.init(),
            Format::Json => logger.json().flatten_event(true).with_span_list(false).init(),
        }
        guard
    }
}
