//! Cleans text that came from a server, since it may be printed on a terminal.

/// Shortens the text, and removes any character that could control a terminal.
pub(crate) fn printable(text: &str) -> String {
    text.chars().filter(|c| !c.is_control()).take(300).collect()
}

/// The reason in a body of `application/problem+json`.
pub(crate) fn detail(problem: &[u8]) -> Option<String> {
    let problem: serde_json::Value = serde_json::from_slice(problem).ok()?;
    problem.get("detail")?.as_str().map(printable)
}

/// The reason in the body of a 404, if that is a node's. Other servers' errors have fewer members, or more.
pub(crate) fn denial(problem: &[u8]) -> Option<String> {
    let problem: serde_json::Value = serde_json::from_slice(problem).ok()?;
    let detail = problem.get("detail")?.as_str()?;
    let of_a_node = serde_json::json!({ "title": "Not Found", "status": 404, "detail": detail });
    (problem == of_a_node).then(|| printable(detail))
}
