//! Keeps other sites' pages, and other users of the machine, away from the cluster.

use super::logins::Logins;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use larkspur_operator::{OperatorName, Role};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

#[derive(Clone)]
pub struct Guard {
    pub access: Access,
    pub on_loopback: bool,
}

#[derive(Clone)]
pub enum Access {
    /// One secret, which is part of the page's address.
    Token(String),
    Logins(Arc<Logins>),
}

impl Access {
    pub fn token() -> Access {
        Access::Token(format!("{:032x}", rand::random::<u128>()))
    }

    /// The name that this token's orders are logged under, and its role.
    fn user(&self, token: &str) -> Result<(OperatorName, Role), &'static str> {
        match self {
            // Comparing a `Hash` takes constant time.
            Access::Token(own) if blake3::hash(token.as_bytes()) == blake3::hash(own.as_bytes()) => {
                Ok(("live page".parse().expect("it is a short name"), Role::Operator))
            }
            Access::Token(_) => {
                Err("Open the whole address that the command printed, with the part after the #.")
            }
            // `LOG_IN` in pages/js/api.js.
            Access::Logins(logins) => logins.user(Instant::now(), token).ok_or("Log in first."),
        }
    }
}

pub fn token_of(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    value.and_then(|value| value.strip_prefix("Bearer ")).unwrap_or_default()
}

impl Guard {
    /// None for a path that needs no user.
    fn admit(
        &self,
        headers: &HeaderMap,
        method: &Method,
        path: &str,
    ) -> Result<Option<OperatorName>, (StatusCode, &'static str)> {
        let text = |name| headers.get(name).map(|value: &HeaderValue| value.to_str().unwrap_or_default());
        let host = text(header::HOST).unwrap_or_default();
        // A site can point its own name at 127.0.0.1, and would then be the same origin as this page.
        if self.on_loopback && !names_loopback(host) {
            return Err((
                StatusCode::FORBIDDEN,
                "This page answers only at localhost or a loopback address.",
            ));
        }
        if text(header::ORIGIN)
            .is_some_and(|origin| origin.split_once("://").map(|(_, rest)| rest) != Some(host))
        {
            return Err((StatusCode::FORBIDDEN, "Another site's page may not use this one."));
        }
        // The page itself holds nothing of the grid. The other two check a password themselves.
        let takes_a_password = path == "/metrics" && matches!(self.access, Access::Logins(_));
        if takes_a_password || ["/", "/api/login"].contains(&path) {
            return Ok(None);
        }
        let (name, role) =
            self.access.user(token_of(headers)).map_err(|advice| (StatusCode::UNAUTHORIZED, advice))?;
        if role == Role::Viewer && !method.is_safe() && path != "/api/logout" {
            return Err((StatusCode::FORBIDDEN, "You are logged in as a viewer, who may give no orders."));
        }
        Ok(Some(name))
    }
}

/// Any port will do, since an SSH tunnel may have another.
fn names_loopback(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost" || name.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    })
}

pub async fn screen(State(guard): State<Guard>, mut request: Request, next: Next) -> Response {
    let response = match guard.admit(request.headers(), request.method(), request.uri().path()) {
        Ok(user) => {
            if let Some(user) = user {
                request.extensions_mut().insert(user);
            }
            next.run(request).await
        }
        Err(refusal) => refusal.into_response(),
    };
    let headers = [
        (header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, response).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_viewer_looks_and_logs_out_and_only_an_operator_gives_orders() {
        let folder = tempfile::tempdir().unwrap();
        let (file, password) = (folder.path().join("users"), "a long password");
        for role in [Role::Viewer, Role::Operator] {
            crate::set_password(&file, "Ada".parse().unwrap(), Some(role), password).unwrap();
            let logins = Logins::open(file.clone()).unwrap();
            let bearer = format!("Bearer {}", logins.log_in(Instant::now(), "Ada", password).unwrap());
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, bearer.parse().unwrap())]);
            let guard = Guard { access: Access::Logins(logins.into()), on_loopback: false };
            let admits = |method, path| guard.admit(&headers, &method, path).is_ok();
            assert!(admits(Method::GET, "/api/chart") && admits(Method::POST, "/api/logout"));
            assert_eq!(admits(Method::POST, "/api/orders"), role == Role::Operator);
        }
    }
}
