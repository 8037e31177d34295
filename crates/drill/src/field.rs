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
use echelon_incident::{NodeId, Tier};
use echelon_radio::LinkConditions;
use echelon_scenario::Conductor;
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use tokio::runtime::Runtime;

use crate::Emulator;
use crate::terrain::{Place, Terrain, keep_surveyed};

#[derive(Clone)]
struct Page {
    terrain: Arc<Mutex<Terrain>>,
    /// The links to the consoles hold the nodes' tokens, so this page has one too.
    token: String,
}

/// It serves, and keeps its terrain surveyed, until it is dropped.
pub struct Field {
    page: Page,
    address: SocketAddr,
    /// The ridges that the conductor has.
    in_effect: BTreeSet<NodeId>,
    _runtime: Runtime,
}

impl Field {
    pub fn serve(terrain: Terrain) -> Result<Self> {
        let token = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let page = Page { terrain: Arc::new(terrain.into()), token };
        let router = Router::new()
            .route("/v1/field", get(async |State(page): State<Page>| Json(describe_all(&page.terrain.lock()))))
            .route("/v1/ridge", post(set_ridge))
            .route("/v1/flight", post(set_flight))
            .route_layer(middleware::from_fn_with_state(page.clone(), authorize))
            .fallback(async |uri: Uri| {
                Site::Field.get(uri.path()).map(|file| file.map(axum::body::Body::from)).ok_or(StatusCode::NOT_FOUND)
            })
            .with_state(page.clone());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)));
        let listener = listener.context("can't serve the field's page on loopback")?;
        let address = listener.local_addr()?;
        runtime.spawn(axum::serve(listener, router).into_future());
        runtime.spawn(keep_surveyed(page.terrain.clone()));
        Ok(Self { page, address, in_effect: BTreeSet::new(), _runtime: runtime })
    }

    pub fn link(&self) -> String {
        echelon_console::link(self.address, &self.page.token)
    }

    pub fn terrain(&self) -> &Mutex<Terrain> {
        &self.page.terrain
    }

    /// Puts the user's changes into effect. The conductor knows only the founding tree, so once that has changed, the ridges are
    /// the emulator's.
    pub fn apply(&mut self, conductor: &mut Conductor, emulator: &Emulator, link: LinkConditions) {
        let terrain = self.page.terrain.lock();
        let mut wanted = terrain.behind_ridges.clone();
        emulator.set_uplinks(terrain.places.iter().map(|place| (place.tier, place.kbps)));
        if terrain.has_changed {
            emulator.link_on_demand(link, terrain.spots());
            wanted.clear();
        }
        wanted.symmetric_difference(&self.in_effect).for_each(|unit| conductor.set_ridge(*unit, wanted.contains(unit)));
        self.in_effect = wanted;
    }
}

fn describe_all(terrain: &Terrain) -> Value {
    let repeater = |(&node, over): (&NodeId, &Option<NodeId>)| {
        let Place { name, console, .. } = terrain.place(node);
        json!({ "name": name, "console": console, "over": over.map(|team| &terrain.place(team).name) })
    };
    let mut all = describe(terrain, NodeId::IC);
    all["repeaters"] = terrain.repeaters.iter().map(repeater).collect();
    all
}

fn describe(terrain: &Terrain, node: NodeId) -> Value {
    let place = terrain.place(node);
    let others = terrain.nodes().take_while(|_| place.tier != Tier::Device);
    let below =
        others.filter(|&other| terrain.place(other).parent == Some(node) && !terrain.repeaters.contains_key(&other));
    json!({
        "name": place.name,
        "console": place.console,
        "is_behind_ridge": terrain.behind_ridges.contains(&node),
        "below": below.map(|child| describe(terrain, child)).collect::<Vec<_>>(),
    })
}

fn refusal(code: ErrorCode, message: &str) -> Response {
    let status = StatusCode::from_u16(code.http_status()).expect("codes have real statuses");
    (status, Json(json!({ "error": ApiError::new(code, message) }))).into_response()
}

async fn authorize(State(page): State<Page>, request: Request, next: Next) -> Response {
    let given =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    match given.is_some_and(|token| token.ct_eq(page.token.as_bytes()).into()) {
        true => next.run(request).await,
        false => refusal(ErrorCode::Unauthorized, "open the link that `echelon up` prints"),
    }
}

#[derive(Deserialize)]
struct Ridge {
    unit: String,
    behind: bool,
}

async fn set_ridge(State(page): State<Page>, Json(Ridge { unit, behind }): Json<Ridge>) -> Response {
    let mut terrain = page.terrain.lock();
    let Some(team) = terrain.find(&unit).filter(|&unit| terrain.place(unit).tier == Tier::Strike) else {
        return refusal(ErrorCode::NotFound, &format!("{unit:?} is not a strike team of this incident"));
    };
    let teams = &mut terrain.behind_ridges;
    let changed = if behind { teams.insert(team) } else { teams.remove(&team) };
    terrain.repeaters.values_mut().for_each(|over| _ = over.take_if(|over| *over == team && !behind));
    Json(json!({ "changed": changed })).into_response()
}

#[derive(Deserialize)]
struct Flight {
    repeater: String,
    /// A strike team that is behind a ridge. With none, it flies back.
    over: Option<String>,
}

async fn set_flight(State(page): State<Page>, Json(Flight { repeater, over }): Json<Flight>) -> Response {
    let mut terrain = page.terrain.lock();
    let team = over.as_deref().and_then(|name| terrain.find(name)).filter(|it| terrain.behind_ridges.contains(it));
    if let Some(name) = over.filter(|_| team.is_none()) {
        return refusal(ErrorCode::NotFound, &format!("{name:?} is not a strike team that is behind a ridge"));
    }
    match terrain.find(&repeater).and_then(|node| terrain.repeaters.get_mut(&node)) {
        Some(over) => Json(json!({ "changed": std::mem::replace(over, team) != team })).into_response(),
        None => refusal(ErrorCode::NotFound, &format!("{repeater:?} is not a repeater that is running")),
    }
}
