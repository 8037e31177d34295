//! The parts of a request. They are more forgiving than axum's own extractors, and refuse in the API's format.

use std::error::Error;

use aide::OperationInput;
use aide::generate::GenContext;
use aide::openapi::{Operation, Parameter, ReferenceOr};
use aide::operation::{ParamLocation, add_parameters, parameters_from_schema};
use axum::Json;
use axum::extract::{self, FromRequest, FromRequestParts, Path, Request};
use bytes::Bytes;
use echelon_api::{ErrorCode, NewEvent};
use hyper::Method;
use hyper::http::request::Parts;
use schemars::{JsonSchema, json_schema};
use serde::de::DeserializeOwned;

use super::lenient;
use super::reply::ErrorBody;

pub const IDEMPOTENCY_KEY: &str = "Idempotency-Key";
const LAST_EVENT_ID: &str = "Last-Event-ID";

fn bad(message: String) -> ErrorBody {
    ErrorBody::new(ErrorCode::BadRequest, message)
}

/// The `{id}` of a path.
pub struct Id(pub String);

impl FromRequestParts<()> for Id {
    type Rejection = ErrorBody;

    async fn from_request_parts(head: &mut Parts, _: &()) -> Result<Self, ErrorBody> {
        let path = Path::from_request_parts(head, &()).await;
        path.map(|Path(id)| Self(id)).map_err(|error| bad(error.body_text()))
    }
}

impl OperationInput for Id {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        let schema = json_schema!({"properties": {"id": {"type": "string"}}, "required": ["id"]});
        let parameters = parameters_from_schema(context, schema, ParamLocation::Path);
        add_parameters(context, operation, parameters);
    }
}

/// A header that holds text. An empty one counts as left out.
macro_rules! text_header {
    ($extractor:ident, $name:ident, $description:literal) => {
        #[doc = $description]
        pub struct $extractor(pub Option<String>);

        impl FromRequestParts<()> for $extractor {
            type Rejection = ErrorBody;

            async fn from_request_parts(head: &mut Parts, _: &()) -> Result<Self, ErrorBody> {
                let text = head.headers.get($name).map(|value| str::from_utf8(value.as_bytes())).transpose();
                let text = text.map_err(|_| bad(format!("the {} header must be UTF-8", $name)))?;
                Ok(Self(text.filter(|text| !text.is_empty()).map(str::to_owned)))
            }
        }

        impl OperationInput for $extractor {
            fn operation_input(context: &mut GenContext, operation: &mut Operation) {
                let schema = json_schema!({"properties": {$name: {"type": "string", "description": $description}}});
                let parameters = parameters_from_schema(context, schema, ParamLocation::Header);
                add_parameters(context, operation, parameters);
            }
        }
    };
}

text_header!(Key, IDEMPOTENCY_KEY, "Repeating the call with the same key returns the first result");
text_header!(LastEventId, LAST_EVENT_ID, "The id of the last event that the reader handled");

/// A parameter with no value counts as left out, so a first read may send `after=`.
pub struct Query<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<()> for Query<T> {
    type Rejection = ErrorBody;

    async fn from_request_parts(head: &mut Parts, _: &()) -> Result<Self, ErrorBody> {
        let pairs = head.uri.query().unwrap_or_default().split('&');
        let given = pairs.filter(|pair| !matches!(pair.split_once('='), Some((_, "")))).collect::<Vec<_>>().join("&");
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(form_urlencoded::parse(given.as_bytes())))
            .map(Self)
            .map_err(|error| bad(format!("the query is not valid: {error}")))
    }
}

impl<T: JsonSchema> OperationInput for Query<T> {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        extract::Query::<T>::operation_input(context, operation);
        for parameter in &mut operation.parameters {
            if let ReferenceOr::Item(Parameter::Query { parameter_data, .. }) = parameter {
                // aide has a field for this, but misspells it in the document.
                parameter_data.extensions.insert("allowEmptyValue".into(), true.into());
            }
        }
    }
}

/// What a request has brought. The server adds it, so that a call can refuse what it has no place for.
#[derive(Clone)]
pub struct Given {
    parameter: Option<String>,
    has_body: bool,
}

impl Given {
    /// An empty object counts as no body, as many clients send one with every POST.
    pub fn new(query: Option<&str>, body: &[u8]) -> Self {
        let mut pairs = form_urlencoded::parse(query.unwrap_or_default().as_bytes());
        let parameter = pairs.find(|(_, value)| !value.is_empty()).map(|(name, _)| name.into_owned());
        let letters = Vec::from_iter(body.iter().copied().filter(|byte| !byte.is_ascii_whitespace()).take(5));
        Self { parameter, has_body: !matches!(&*letters, b"" | b"{}" | b"null") }
    }

    /// `places` are those of the call's row in the table of routes.
    pub fn fits(self, places: &[&str]) -> Result<(), ErrorBody> {
        if let Some(name) = self.parameter.filter(|_| !places.contains(&"query")) {
            return Err(bad(format!("this call takes no parameters, and was given `{name}`; nothing was done")));
        }
        if self.has_body && !places.contains(&"body") && !places.contains(&"event") {
            return Err(bad("this call takes no body, and was given one; nothing was done".to_owned()));
        }
        Ok(())
    }
}

/// JSON, whatever the `Content-Type` says, as `curl -d` calls it a form.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned> FromRequest<()> for Body<T> {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, _: &()) -> Result<Self, ErrorBody> {
        parse(&json_text(request).await?).map(Self)
    }
}

impl<T: JsonSchema> OperationInput for Body<T> {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Json::<T>::operation_input(context, operation);
    }
}

/// Like `Body`, but an event gets through whatever its sensors said.
pub struct Event(pub NewEvent);

impl FromRequest<()> for Event {
    type Rejection = ErrorBody;

    async fn from_request(request: Request, _: &()) -> Result<Self, ErrorBody> {
        let text = json_text(request).await?;
        parse(&text).or_else(|error| lenient::event(&text).ok_or(error)).map(Self)
    }
}

impl OperationInput for Event {
    fn operation_input(context: &mut GenContext, operation: &mut Operation) {
        Body::<NewEvent>::operation_input(context, operation);
    }
}

async fn json_text(request: Request) -> Result<Bytes, ErrorBody> {
    // A PUT replaces what there is, so a body that was forgotten must not pass for an empty set.
    let may_be_left_out = request.method() == Method::POST;
    let text = Bytes::from_request(request, &()).await.map_err(|error| bad(error.body_text()))?;
    Ok(if text.is_empty() && may_be_left_out { Bytes::from_static(b"{}") } else { text })
}

fn parse<T: DeserializeOwned>(text: &[u8]) -> Result<T, ErrorBody> {
    Json::from_bytes(text).map(|Json(value)| value).map_err(|error| {
        bad(format!("the body is not the JSON that this call takes: {}", error.source().unwrap_or(&error)))
    })
}
