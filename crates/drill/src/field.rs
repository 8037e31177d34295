//! The page on which the user of `up` plays the terrain. It is served from here, as no node knows of the emulator.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{Request, State};
use axum::http::{StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use echelon_api::{ApiError, ErrorCode};
use echelon_console::Site;
use echelon_incident::{NodeId, Tier, Tree};
use echelon_scenario::Conductor;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tokio::runtime::Runtime;

struct Terrain {
    tree: Tree,
    /// For each node, the link to its console. They hold the nodes' tokens, so this page has a token too.
    consoles: Vec<String>,
    token: String,
    behind_ridges: Mutex<BTreeSet<NodeId>>,
}

/// It serves until it is dropped.
pub struct Field {
    terrain: Arc<Terrain>,
    address: SocketAddr,
    in_effect: BTreeSet<NodeId>,
    _runtime: Runtime,
}

impl Field {
    pub fn serve(tree: Tree, consoles: Vec<String>) -> Result<Self> {
        let token = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let terrain = Arc::new(Terrain { tree, consoles, token, behind_ridges: Mutex::default() });
        let router = Router::new()
            .route("/v1/field", get(async |State(terrain): State<Arc<Terrain>>| Json(terrain.describe(NodeId::IC))))
            .route("/v1/ridge", post(set_ridge))
            .route_layer(middleware::from_fn_with_state(terrain.clone(), authorize))
            .fallback(async |uri: Uri| {
                Site::Field.get(uri.path()).map(|file| file.map(axum::body::Body::from)).ok_or(StatusCode::NOT_FOUND)
            })
            .with_state(terrain.clone());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
        let listener = listener.context("can't serve the field's page on loopback")?;
        let address = listener.local_addr()?;
        runtime.spawn(axum::serve(listener, router).into_future());
        Ok(Self { terrain, address, in_effect: BTreeSet::new(), _runtime: runtime })
    }

    pub fn link(&self) -> String {
        echelon_console::link(self.address, &self.terrain.token)
    }

    /// Puts the user's changes into effect.
    pub fn apply(&mut self, conductor: &mut Conductor) {
        let wanted = self.terrain.behind_ridges.lock().clone();
        wanted.symmetric_difference(&self.in_effect).for_each(|unit| conductor.set_ridge(*unit, wanted.contains(unit)));
        self.in_effect = wanted;
    }
}

impl Terrain {
    fn describe(&self, node: NodeId) -> Value {
        let is_behind_ridge = self.behind_ridges.lock().contains(&node);
        json!({
            "name": self.tree.name(node),
            "console": self.consoles[node.0 as usize],
            "is_behind_ridge": is_behind_ridge,
            "below": self.tree.children(node).map(|child| self.describe(child)).collect::<Vec<_>>(),
        })
    }
}

fn refusal(code: ErrorCode, message: &str) -> Response {
    let status = StatusCode::from_u16(code.http_status()).expect("codes have real statuses");
    (status, Json(json!({ "error": ApiError::new(code, message) }))).into_response()
}

async fn authorize(State(terrain): State<Arc<Terrain>>, request: Request, next: Next) -> Response {
    let given =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    match given.is_some_and(|token| token.ct_eq(terrain.token.as_bytes()).into()) {
        true => next.run(request).await,
        false => refusal(ErrorCode::Unauthorized, "open the link that `echelon up` prints"),
    }
}

#[derive(Deserialize)]
struct Ridge {
    unit: String,
    behind: bool,
}

async fn set_ridge(State(terrain): State<Arc<Terrain>>, Json(Ridge { unit, behind }): Json<Ridge>) -> Response {
    let Some(team) = terrain.tree.find(&unit).filter(|&unit| terrain.tree.tier(unit) == Tier::Strike) else {
        return refusal(ErrorCode::NotFound, &format!("{unit:?} is not a strike team of this incident"));
    };
    let mut teams = terrain.behind_ridges.lock();
    let changed = if behind { teams.insert(team) } else { teams.remove(&team) };
    Json(json!({ "changed": changed })).into_response()
}
