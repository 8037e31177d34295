//! The files in `web/`, as HTTP responses. They hold no secret and are the same on every node, so they need no token.

use http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use http::{HeaderValue, Response};

/// The browser runs only these files, calls only their server, and refuses to turn any string into markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";

macro_rules! files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../web/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "alarm.js",
    "api.js",
    "base.css",
    "chain.js",
    "contact.js",
    "device/answers.js",
    "device/area.js",
    "device/cards.js",
    "device/early.js",
    "device/leader.js",
    "device/mates.js",
    "device/maydays.js",
    "device/messages.js",
    "device/orders.js",
    "device/own-fix.js",
    "device/page.css",
    "device/page.js",
    "device/requests.js",
    "device/unable-in-unit.js",
    "device/unit-reads.js",
    "device/unsent.js",
    "dialog.js",
    "dom.js",
    "doubt.js",
    "ended-maydays.js",
    "feed.js",
    "field/index.html",
    "field/page.css",
    "field/page.js",
    "ground.js",
    "icon.svg",
    "index.html",
    "lapsed.js",
    "main.js",
    "maydays.js",
    "message-log.js",
    "messages.js",
    "nearest.js",
    "news.js",
    "record.js",
    "sign-in.js",
    "storage.js",
    "supported.js",
    "taps.js",
    "unit/above.js",
    "unit/accounts.js",
    "unit/audience.js",
    "unit/backdrop.js",
    "unit/camera.js",
    "unit/compose.js",
    "unit/cut-off.js",
    "unit/desk.js",
    "unit/health.js",
    "unit/help.js",
    "unit/lists.css",
    "unit/long-list.js",
    "unit/map.js",
    "unit/marks.js",
    "unit/maydays.js",
    "unit/orders.js",
    "unit/page.css",
    "unit/page.js",
    "unit/paint.js",
    "unit/people.js",
    "unit/picture.js",
    "unit/progress.js",
    "unit/remembered.js",
    "unit/reports.js",
    "unit/reshape.js",
    "unit/retired.js",
    "unit/roll-call.js",
    "unit/safety.js",
    "unit/side.js",
    "unit/silent.js",
    "unit/sketch.js",
    "unit/sought.js",
    "unit/tree.js",
    "unit/unable.js",
    "unit/via.js",
    "unit/zone.js",
    "words.js",
];

/// What a server shows at `/`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Site {
    Console,
    /// The page on which `echelon up` plays the terrain.
    Field,
}

impl Site {
    /// The answer to a GET of `path`, if it is one of this site's files.
    pub fn get(self, path: &str) -> Option<Response<&'static str>> {
        let wanted = match (self, path.strip_prefix('/')?) {
            (Self::Console, "") => "index.html",
            (Self::Console, name) if name.starts_with("field/") => return None,
            (Self::Field, "") => "field/index.html",
            (_, name) => name,
        };
        let &(name, text) = FILES.iter().find(|(name, _)| *name == wanted)?;
        let content_type = match name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        let mut response = Response::new(text);
        response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
        Some(response)
    }
}

/// A link that signs its reader in. Browsers send nothing after the `#`, so the token reaches no server's log.
pub fn link(address: std::net::SocketAddr, token: &str) -> String {
    let token: String = form_urlencoded::byte_serialize(token.as_bytes()).collect();
    format!("http://{address}/#token={token}")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One that is missing leaves a page blank.
    #[test]
    fn every_script_that_another_imports_is_served() {
        for (name, text) in FILES {
            let imports = text.lines().filter(|line| line.starts_with("import ") || line.starts_with("} from "));
            for path in imports.filter_map(|line| line.split('"').nth(1)) {
                let folder = name.rsplit_once('/').map_or(String::new(), |(folder, _)| format!("{folder}/"));
                let file = path.strip_prefix("../").map_or_else(|| path.replacen("./", &folder, 1), str::to_owned);
                assert!(FILES.iter().any(|(served, _)| *served == file), "{name} imports {file}");
            }
        }
    }
}
