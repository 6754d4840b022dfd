//! Making every error a [`Problem`].

use crate::{Archive, Missing, Problem};
use axum::extract::State;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, LOCATION};
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use std::fmt::Display;
use std::sync::Arc;
use utoipa::openapi::{Content, OpenApi, Ref, ResponseBuilder};

const MEDIA_TYPE: &str = Problem::MEDIA_TYPE;
/// An error's text that is longer than this is dropped.
const DETAIL_BYTES_MAX: usize = 4096;

impl Missing {
    /// The problem of a reader who asked for `what`.
    pub(crate) fn problem(self, what: impl Display) -> Problem {
        match self {
            Self::Absent => Problem::not_found(format!(
                "this worker does not have {what}; ask later, or ask another operator"
            )),
            Self::Pruned => Problem::new(StatusCode::GONE, format!("this worker no longer keeps {what}")),
            Self::AtLead => Problem::new(
                StatusCode::TEMPORARY_REDIRECT,
                format!("only this operator's worker 0 keeps {what}; ask there"),
            ),
            Self::Io(error) => Problem::internal(format_args!("reading {what}: {error}")),
        }
    }
}

/// Completes the answer for [`Missing::AtLead`] with where to go.
pub async fn point_to_lead(
    State(archive): State<Arc<dyn Archive>>,
    uri: Uri,
    mut response: Response,
) -> Response {
    if response.status() == StatusCode::TEMPORARY_REDIRECT {
        let there = archive.lead_url().zip(uri.path_and_query());
        match there.and_then(|(url, rest)| format!("{}{rest}", url.trim_end_matches('/')).parse().ok()) {
            Some(location) => drop(response.headers_mut().insert(LOCATION, location)),
            None => *response.status_mut() = StatusCode::GONE,
        }
    }
    response
}

/// Turns every other error into a problem: the router's own, and those of extractors. Their text is the detail.
pub async fn wrap_errors(response: Response) -> Response {
    let status = response.status();
    if status.as_u16() < 400 || response.headers().get(CONTENT_TYPE).is_some_and(|given| given == MEDIA_TYPE)
    {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let text = axum::body::to_bytes(body, DETAIL_BYTES_MAX).await.unwrap_or_default();
    let detail = match &text[..] {
        [] => "this request is not one that /openapi.json describes".into(),
        text => String::from_utf8_lossy(text),
    };
    parts.headers.remove(CONTENT_LENGTH);
    parts.headers.insert(CONTENT_TYPE, HeaderValue::from_static(MEDIA_TYPE));
    Response::from_parts(parts, Problem::new(status, detail).into_response().into_body())
}

/// Says of every operation that its errors are problems.
pub fn document(document: &mut OpenApi) {
    let classes = [
        ("4XX", "400: a malformed request. 404: no such thing, or not here yet. 410: too old to be kept."),
        ("5XX", "503: busy or not ready. Try again shortly, or ask another operator."),
    ];
    let paths = document.paths.paths.values_mut();
    for operation in paths.flat_map(|path| path.get.iter_mut().chain(&mut path.post)) {
        for (class, description) in classes {
            let content = Content::new(Some(Ref::from_schema_name("Problem")));
            let response = ResponseBuilder::new().description(description).content(MEDIA_TYPE, content);
            operation.responses.responses.insert(class.into(), response.into());
        }
    }
}
