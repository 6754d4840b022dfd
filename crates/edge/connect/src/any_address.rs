//! Has reqwest connect to the address that [`dial`] finds to answer.
//!
//! reqwest takes no stream, and gives one family's addresses seconds each. So for a name with several, its resolver dials
//! first, and returns only the winner.

use crate::dial;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::fmt::Debug;
use std::task::{Context, Poll};
use tokio::task::futures::TaskLocalFuture;
use tower_service::Service;

tokio::task_local! {
    /// That of the connection which is being made. A resolver is told only the name.
    static PORT: Option<u16>;
}

pub(crate) fn install(builder: reqwest::ClientBuilder) -> reqwest::ClientBuilder {
    builder.dns_resolver(Winner).connector_layer(tower_layer::layer_fn(WithPort))
}

struct Winner;

impl Resolve for Winner {
    fn resolve(&self, name: Name) -> Resolving {
        let port = PORT.try_get().ok().flatten();
        Box::pin(async move {
            let port = port.ok_or("the port is not known")?;
            Ok(Box::new(std::iter::once(dial::winner(&format!("{}:{port}", name.as_str())).await?)) as Addrs)
        })
    }
}

#[derive(Clone)]
struct WithPort<S>(S);

impl<S: Service<R>, R: Debug> Service<R> for WithPort<S> {
    type Response = S::Response;
    type Error = S::Error;
    type Future = TaskLocalFuture<Option<u16>, S::Future>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), S::Error>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: R) -> Self::Future {
        // The request's type is sealed, and shows its URL only in this way: `Type(URL)`.
        let shown = format!("{request:?}");
        let port = shown.split(['(', ')']).nth(1).and_then(crate::probe::port);
        PORT.scope(port, self.0.call(request))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct SaysPort;

    impl Resolve for SaysPort {
        fn resolve(&self, _: Name) -> Resolving {
            Box::pin(std::future::ready(Err(format!("{:?}", PORT.try_get().ok().flatten()).into())))
        }
    }

    /// A new version of reqwest could end that without a word.
    #[tokio::test]
    async fn the_resolver_learns_the_port() {
        let client =
            crate::access::Access::default().client().unwrap().dns_resolver(SaysPort).build().unwrap();
        for (url, port) in [("http://a.example:7100/x", "Some(7100)"), ("https://a.example", "Some(443)")] {
            assert_eq!(crate::access::cause(&client.get(url).send().await.unwrap_err()), port);
        }
    }
}
