//! `GET /openapi.json`, made from the table of routes and the types that the handlers read and write.

use std::sync::LazyLock;

use echelon_api::{Reply, Request};
use hyper::{Method, StatusCode};
use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, SchemaGenerator};
use serde_json::{Value, json};

use super::mapping::{self, ErrorBody};
use super::stream::StreamQuery;

pub static JSON: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut document = Document::new();
    mapping::describe(&mut document);
    document
        .operation(Method::GET, mapping::STREAM, "Stream", "Server-sent events: entries, and notices of what changed")
        .query::<StreamQuery>(|_| None)
        .header("Last-Event-ID", "The id of the last event that the reader handled")
        .text("text/event-stream");
    document.operation(Method::GET, mapping::METRICS, "Metrics", "Metrics for Prometheus").text("text/plain");
    mapping::to_json(&document.finish())
});

pub struct Document {
    paths: Value,
    /// What a node reads may leave out fields that it always writes, so each direction has its own schemas.
    requests: SchemaGenerator,
    replies: SchemaGenerator,
}

impl Document {
    fn new() -> Self {
        let mut settings = SchemaSettings::draft2020_12();
        settings.definitions_path = "/components/schemas".into();
        let (requests, replies) = (settings.clone().for_deserialize(), settings.for_serialize());
        Self { paths: json!({}), requests: requests.into(), replies: replies.into() }
    }

    pub fn operation(&mut self, method: Method, path: &str, id: &str, summary: &str) -> Operation<'_> {
        let value = &mut self.paths[path][method.as_str().to_lowercase()];
        *value = json!({
            "operationId": id,
            "summary": summary.trim(),
            "parameters": [],
            "responses": {"default": {"$ref": "#/components/responses/Refusal"}},
        });
        Operation { value, requests: &mut self.requests, replies: &mut self.replies }
    }

    fn finish(mut self) -> Value {
        let refusal = json_content::<ErrorBody>(&mut self.replies);
        let mut schemas = self.replies.take_definitions(true);
        // A type that travels both ways is described by the looser of its two schemas.
        schemas.extend(self.requests.take_definitions(true));
        json!({
            "openapi": "3.1.0",
            "info": {
                "title": "Echelon",
                "version": env!("CARGO_PKG_VERSION"),
                "description": "The API of one node. Limits on the length of text count bytes of UTF-8.",
            },
            "security": [{"token": []}],
            "paths": self.paths,
            "components": {
                "schemas": schemas,
                "responses": {"Refusal": {"description": "The message names the cause and the fix", "content": refusal}},
                "securitySchemes": {
                    "token": {"type": "http", "scheme": "bearer", "description": "api.token in the node's folder"},
                },
            },
        })
    }
}

/// Picks a field of a request. Only its type is used.
type Field<T> = fn(Request) -> Option<T>;

pub struct Operation<'a> {
    value: &'a mut Value,
    requests: &'a mut SchemaGenerator,
    replies: &'a mut SchemaGenerator,
}

impl Operation<'_> {
    pub fn id(self, _: Field<String>) -> Self {
        self.parameter(json!({"name": "id", "in": "path", "required": true, "schema": {"type": "string"}}))
    }

    pub fn key(self, _: Field<Option<String>>) -> Self {
        self.header("Idempotency-Key", "Repeating the call with the same key returns the first result")
    }

    pub fn query<T: JsonSchema>(self, _: Field<T>) -> Self {
        let query = T::json_schema(self.requests).to_value();
        query["properties"].as_object().into_iter().flatten().fold(self, |operation, (name, schema)| {
            let description = schema["description"].as_str().unwrap_or_default();
            let schema = without_null(schema);
            operation.parameter(json!({"name": name, "in": "query", "allowEmptyValue": true, "description": description, "schema": schema}))
        })
    }

    pub fn body<T: JsonSchema>(self, _: Field<T>) -> Self {
        self.value["requestBody"] = json!({"required": true, "content": json_content::<T>(self.requests)});
        self
    }

    pub fn reply<T: JsonSchema>(self, status: StatusCode, _: fn(T) -> Reply) {
        let content = json_content::<T>(self.replies);
        self.success(status, content);
    }

    fn text(self, content_type: &str) {
        self.success(StatusCode::OK, json!({content_type: {"schema": {"type": "string"}}}));
    }

    fn success(self, status: StatusCode, content: Value) {
        self.value["responses"][status.as_str()] =
            json!({"description": status.canonical_reason(), "content": content});
    }

    fn header(self, name: &str, description: &str) -> Self {
        self.parameter(json!({"name": name, "in": "header", "description": description, "schema": {"type": "string"}}))
    }

    fn parameter(self, parameter: Value) -> Self {
        self.value["parameters"].as_array_mut().expect("it starts as a list").push(parameter);
        self
    }
}

fn json_content<T: JsonSchema>(generator: &mut SchemaGenerator) -> Value {
    json!({"application/json": {"schema": generator.subschema_for::<T>()}})
}

/// An optional field is its own type or null, in that order. A query has no way to spell null.
fn without_null(optional: &Value) -> Value {
    let mut schema = optional.pointer("/anyOf/0").unwrap_or(optional).clone();
    if let Some(own_type) = schema.pointer("/type/0").cloned() {
        schema["type"] = own_type;
    }
    schema
}
