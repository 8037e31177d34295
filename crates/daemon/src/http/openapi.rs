//! `GET /openapi.json`, which aide makes from the handlers' extractors and the types of their replies.

use std::sync::LazyLock;

use aide::OperationOutput;
use aide::axum::ApiRouter;
use aide::axum::routing::ApiMethodDocs;
use aide::generate::{GenContext, in_context};
use aide::openapi::{
    Components, OpenApi, Operation, ReferenceOr, Response, Responses, SchemaObject, SecurityScheme, StatusCode,
};
use aide::transform::TransformOpenApi;
use axum::Json;
use echelon_api::Reply;
use schemars::JsonSchema;
use schemars::generate::SchemaSettings;

use super::reply::{self, ErrorBody};
use super::routes::{self, Route};

pub static JSON: LazyLock<Vec<u8>> = LazyLock::new(|| reply::to_json(&document()));

type DescribeReply = fn(&mut GenContext, &mut Operation) -> Option<Response>;

/// What a call returns if it is not refused.
pub enum Success {
    Json(hyper::StatusCode, DescribeReply),
    Text(&'static str),
}

/// The variant of `Reply` only gives the type.
pub fn json<T: JsonSchema>(status: hyper::StatusCode, _: fn(T) -> Reply) -> Success {
    json_of::<T>(status)
}

pub fn json_of<T: JsonSchema>(status: hyper::StatusCode) -> Success {
    Success::Json(status, Json::<T>::operation_response)
}

fn document() -> OpenApi {
    let mut settings = SchemaSettings::draft2020_12();
    settings.definitions_path = "/components/schemas".into();
    let mut components = Components::default();

    // What a node reads may leave out fields that it always writes, so each direction has its own schemas.
    let mut operations: Vec<_> = in_context(|context| {
        context.schema = settings.clone().for_serialize().into();
        let refusal =
            response(context, Json::<ErrorBody>::operation_response, "The message names the cause and the fix");
        components.responses.insert("Refusal".into(), ReferenceOr::Item(refusal));
        let operations = routes::all().map(|route| (with_replies(context, &route), route)).collect();
        components.schemas.extend(context.schema.take_definitions(true).into_iter().map(|(name, schema)| {
            let json_schema = schema.try_into().expect("it was made as a schema");
            (name, SchemaObject { json_schema, example: None, external_docs: None })
        }));
        operations
    });
    // A type that travels both ways ends up with this schema, the looser of its two.
    in_context(|context| {
        context.schema = settings.for_deserialize().into();
        operations.iter_mut().for_each(|(operation, route)| (route.describe_inputs)(context, operation));
    });

    let paths = operations.into_iter().fold(ApiRouter::<()>::new(), |paths, (operation, route)| {
        paths.api_route_docs(route.path, ApiMethodDocs::new(route.method, operation))
    });
    let mut document = OpenApi { components: Some(components), ..OpenApi::default() };
    let _ = paths.finish_api_with(&mut document, introduce);
    document
}

fn with_replies(context: &mut GenContext, route: &Route) -> Operation {
    let (status, success) = match route.success {
        Success::Json(status, describe) => {
            (status, response(context, describe, status.canonical_reason().unwrap_or_default()))
        }
        Success::Text(content_type) => {
            let mut text = response(context, Json::<String>::operation_response, "OK");
            text.content = text.content.into_values().map(|media| (content_type.to_owned(), media)).collect();
            (hyper::StatusCode::OK, text)
        }
    };
    let responses = Responses {
        default: Some(ReferenceOr::ref_("#/components/responses/Refusal")),
        responses: [(StatusCode::Code(status.as_u16()), ReferenceOr::Item(success))].into(),
        ..Responses::default()
    };
    Operation {
        operation_id: Some(route.id.into()),
        summary: Some(route.summary.into()),
        responses: Some(responses),
        ..Operation::default()
    }
}

fn response(context: &mut GenContext, describe: DescribeReply, description: &str) -> Response {
    let response = describe(context, &mut Operation::default()).expect("JSON has a schema");
    Response { description: description.into(), ..response }
}

fn introduce(document: TransformOpenApi) -> TransformOpenApi {
    let token = SecurityScheme::Http {
        scheme: "bearer".into(),
        bearer_format: None,
        description: Some("api.token in the node's folder".into()),
        extensions: Default::default(),
    };
    document
        .title("Echelon")
        .version(env!("CARGO_PKG_VERSION"))
        .description("The API of one node. Limits on the length of text count bytes of UTF-8.")
        .security_scheme("token", token)
        .security_requirement("token")
}
