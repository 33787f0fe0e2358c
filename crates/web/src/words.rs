//! Numbers and lists as a person would say them.

/// How many names a list gives before it counts the rest.
const NAMED: usize = 4;

pub fn seconds(ms: f64) -> String {
    format!("{:.2} s", ms / 1000.0)
}

pub fn power(kw: f64) -> String {
    if kw >= 10_000.0 {
        format!("{:.1} MW", kw / 1000.0)
    } else {
        format!("{} kW", number(kw.round() as u64))
    }
}

/// "600 kW", "900 kW, 120 customers".
pub fn load(kw: f64, customers: usize) -> String {
    if customers == 0 { power(kw) } else { format!("{}, {}", power(kw), counted(customers, "customer")) }
}

pub fn number(n: u64) -> String {
    indicatif::HumanCount(n).to_string()
}

/// "1 fault", "1,200 faults".
pub fn counted(n: usize, thing: &str) -> String {
    format!("{} {thing}{}", number(n as u64), if n == 1 { "" } else { "s" })
}

/// Those that [`some_of`] only counts.
pub fn unnamed<T>(all: &[T]) -> &[T] {
    if all.len() > NAMED { &all[NAMED - 1..] } else { &[] }
}

/// "a", "a and b", "a, b, c and 9 more".
pub fn some_of(names: impl IntoIterator<Item = impl ToString>) -> String {
    let mut names: Vec<String> = names.into_iter().map(|name| name.to_string()).collect();
    if let rest @ 1.. = unnamed(&names).len() {
        names.truncate(names.len() - rest);
        names.push(format!("{rest} more"));
    }
    match names.split_last() {
        Some((last, others)) if !others.is_empty() => format!("{} and {last}", others.join(", ")),
        _ => names.concat(),
    }
}
