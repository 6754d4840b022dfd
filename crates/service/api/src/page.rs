//! The control-room page. It is the folder `page/static/`, as it is: any web server can serve that too.
//!
//! Nothing here is trusted by the page beyond its own code. It reads the public API, and verifies what it reads.
//!
//! The utility's settlement view is the folder `page/settlement/`, which borrows its look from the former. No node serves it.

use axum::Router;
use axum::body::Bytes;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::Redirect;
use axum::routing::{MethodRouter, get};
use gridsum_protocol::committee::{Committee, CommitteeFile};
use include_dir::{Dir, File, include_dir};
use serde::Serialize;
use std::io;
use std::path::Path;

static FOLDER: Dir = include_dir!("$CARGO_MANIFEST_DIR/page/static");
static SETTLEMENT: Dir = include_dir!("$CARGO_MANIFEST_DIR/page/settlement");
const CONFIG_FILE: &str = "config.json";

/// What the page is told by whoever serves it. The default makes it ask its own host, which must be a node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Config {
    /// The only committee to believe, besides those that it hands over to.
    pub committee: Option<CommitteeFile>,
    /// Whether the host is the demo, which has controls and knows the true sums.
    pub demo: bool,
    /// The rows of a file of areas, by time, each with its `district`, its `areas` and its `from`.
    pub areas: Option<serde_json::Value>,
}

/// Serves the page at `/`.
pub fn router(config: &Config) -> Router {
    mount("", &FOLDER).route(&format!("/{CONFIG_FILE}"), serve(CONFIG_FILE.as_ref(), config.json()))
}

/// Serves the settlement view's files, and leads to them from `/`.
pub fn settlement_router() -> Router {
    let folders = mount("/settlement", &SETTLEMENT).merge(mount("/static", &FOLDER));
    folders.route("/", get(async || Redirect::temporary("settlement/")))
}

/// Writes the page into a folder, for another web server.
pub fn write(config: &Config, folder: &Path) -> io::Result<()> {
    std::fs::create_dir_all(folder)?;
    FOLDER.extract(folder)?;
    std::fs::write(folder.join(CONFIG_FILE), config.json())
}

impl Config {
    /// Believes this committee, and asks its operators.
    pub fn pinned(committee: &Committee) -> Self {
        Self { committee: Some(committee.file().clone()), ..Self::default() }
    }

    fn json(&self) -> String {
        serde_json::to_string(self).expect("a committee file is served as JSON too") + "\n"
    }
}

fn mount(prefix: &str, folder: &'static Dir) -> Router {
    files(folder).into_iter().fold(Router::new(), |router, file| {
        let path = format!("{prefix}/{}", file.path().display());
        router.route(path.trim_end_matches("index.html"), serve(file.path(), file.contents()))
    })
}

fn files(folder: &'static Dir) -> Vec<&'static File<'static>> {
    folder.files().chain(folder.dirs().flat_map(files)).collect()
}

fn serve(path: &Path, contents: impl Into<Bytes>) -> MethodRouter {
    let media_type = match path.extension().and_then(|extension| extension.to_str()) {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("json") => "application/json",
        Some("svg") => "image/svg+xml",
        Some("woff2") => "font/woff2",
        _ => "text/plain; charset=utf-8",
    };
    // A page stays open for days and loads once, so caching would save little, and could mix two versions.
    let headers =
        [(CONTENT_TYPE, media_type), (CACHE_CONTROL, "no-cache"), (X_CONTENT_TYPE_OPTIONS, "nosniff")];
    get((headers, contents.into()))
}
