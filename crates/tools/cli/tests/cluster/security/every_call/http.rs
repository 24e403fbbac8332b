//! The routes of HTTP, which must be all that the server's source and the OpenAPI file have.

use kore_client::Token;
use serde_json::json;

use super::{HIDDEN, Probe, Verdict};
use crate::http::security::{DATA_ROUTES, ID_ROUTES, LISTS, bearer, routes, status};
use crate::support::Kore;

const OPENAPI: &str = include_str!("../../../../../../../proto/openapi.yaml");
const FORBIDDEN: &str = "403";

pub fn probes(kore: &Kore) -> Vec<Probe<'_>> {
    assert_every_route_is_tried_with_its_only_method();
    let documented = OPENAPI.lines().filter_map(|line| line.strip_prefix("  ")?.strip_suffix(':'));
    for route in documented.filter(|it| it.starts_with('/')) {
        assert!(routes().contains(&route), "{route} is not tried");
    }
    let probe = |route: &'static str| {
        let denial = if LISTS.contains(&route) { HIDDEN } else { FORBIDDEN };
        let denial = (!ID_ROUTES.contains(&route)).then_some(denial);
        Probe::new(format!("HTTP's {route}"), denial, move |token| send(kore, route, token))
    };
    routes().into_iter().map(probe).collect()
}

async fn send(kore: &Kore, route: &str, token: Option<Token>) -> Verdict {
    let http = token.map_or_else(|| kore.http(0), |it| bearer(&kore.http(0), &it));
    let empty = json!({ route.trim_start_matches("/v1/"): [] });
    match status(&http, route).await {
        401 => Verdict::Unauthenticated,
        403 => Verdict::Denied(FORBIDDEN.into()),
        200 if LISTS.contains(&route) && http.get(route).await.json(200) == empty => {
            Verdict::Denied(HIDDEN.into())
        }
        200 => Verdict::Served,
        // These describe the batch, which was never sent.
        404 | 409 if ID_ROUTES.contains(&route) => Verdict::Served,
        other => Verdict::Failed(other.to_string()),
    }
}

/// A router cannot list its routes, so this reads their source.
fn assert_every_route_is_tried_with_its_only_method() {
    let tested = routes();
    let route = regex::Regex::new(
        r#"\.(route|route_service|nest|nest_service)\(\s*"(.*?)",\s*(\w+)\((.*)"#,
    )
    .unwrap();
    let mut paths =
        vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../io/server/src/api")];
    let mut found = 0;
    while let Some(path) = paths.pop() {
        paths.extend(path.read_dir().into_iter().flatten().map(|it| it.unwrap().path()));
        for captures in route.captures_iter(&std::fs::read_to_string(path).unwrap_or_default()) {
            let [_, route, method, rest] = captures.extract().1;
            let tried =
                if ["/v1/batch", "/v1/batch/cancel"].contains(&route) { "post" } else { "get" };
            assert!(tested.contains(&&*route.replace('*', "")), "{route} is not tried");
            assert!(method == tried && !rest.contains(")."), "a method of {route} is not tried");
            found += 1;
        }
    }
    assert!(found > DATA_ROUTES.len());
}
