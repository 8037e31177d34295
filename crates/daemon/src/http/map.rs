//! Serves the map's files, off the node's thread.

use std::sync::Arc;

use axum::Extension;
use axum::response::Response;
use echelon_api::ErrorCode;
use hyper::StatusCode;

use super::extract::Query;
use super::handlers::Caller;
use super::reply::{self, ErrorBody, JSON, to_json};
use crate::map::{MapError, MapFiles, TileQuery};

/// A browser tells PNG, JPEG and WebP apart by itself.
pub const TILE: &str = "application/octet-stream";

type Files = Extension<Arc<MapFiles>>;

async fn send(
    caller: Caller,
    content_type: &'static str,
    read: impl FnOnce() -> Result<Option<Vec<u8>>, MapError> + Send + 'static,
) -> Result<Response, ErrorBody> {
    match tokio::task::spawn_blocking(read).await.expect("no read panics") {
        Ok(Some(body)) => Ok(reply::new(StatusCode::OK, content_type, caller.account.hold(body))),
        Ok(None) => Err(ErrorBody::new(ErrorCode::NotFound, "this node was given no such part of a map")),
        Err(error) => Err(ErrorBody::new(ErrorCode::Conflict, error.to_string())),
    }
}

pub async fn index(Extension(caller): Extension<Caller>, Extension(files): Files) -> Result<Response, ErrorBody> {
    send(caller, JSON, move || Ok(Some(to_json(&files.index())))).await
}

pub async fn overlay(Extension(caller): Extension<Caller>, Extension(files): Files) -> Result<Response, ErrorBody> {
    send(caller, JSON, move || Ok(Some(to_json(&files.overlay()?.unwrap_or_default())))).await
}

pub async fn tile(
    Extension(caller): Extension<Caller>,
    Extension(files): Files,
    Query(query): Query<TileQuery>,
) -> Result<Response, ErrorBody> {
    send(caller, TILE, move || files.tile(query)).await
}
