//! Finds the variables that were meant for a setting, and would be ignored as they are spelt.
//!
//! Not every `REBUNDLE_*` variable is one: scripts have their own, and Kubernetes adds some for
//! each service whose name starts with `rebundle`.

use figment::Figment;
use figment::error::Kind;
use figment::providers::Serialized;

use crate::Halt;
use crate::Settings;
use crate::layers::PREFIX;

/// The command line's own.
const NOT_SETTINGS: [&str; 2] = ["cluster", "config"];

/// The keys of a section, or with `""` those at the top. None for a key that is not a section.
pub(crate) fn keys_in(section: &str) -> &'static [&'static str] {
    // Serde lists a struct's fields only in the error for one that it lacks.
    let probe = Serialized::default(format!("{section}.?").trim_start_matches('.'), 0);
    match Figment::from(probe).extract::<Settings>().map_err(|error| error.kind) {
        Err(Kind::UnknownField(_, known)) => known,
        _ => &[],
    }
}

pub fn check_environment() -> Result<(), Halt> {
    for (name, _) in std::env::vars_os() {
        let name = name.to_string_lossy().to_uppercase();
        let Some(typed) = name.strip_prefix(PREFIX) else { continue };
        if let Some(key) = meant_for(&typed.to_lowercase()) {
            let hint = format!("did you mean `{PREFIX}{}`?", key.to_uppercase());
            return Err(Halt::new(format!("the variable `{name}` names no setting"), hint));
        }
    }
    Ok(())
}

fn meant_for(typed: &str) -> Option<String> {
    let top = keys_in("");
    // The settings take these, and refuse them if they are wrong.
    let is_taken =
        top.contains(&typed) || typed.contains("__") && typed.split("__").all(|it| !it.is_empty());
    let is_kubernetes = typed.split('_').any(|word| matches!(word, "port" | "service"));
    if is_taken || is_kubernetes || NOT_SETTINGS.contains(&typed) {
        return None;
    }
    let distance = |key: &str| strsim::osa_distance(&typed.replace('_', ""), &key.replace('_', ""));
    let mut near = Vec::new();
    for section in top {
        let keys = keys_in(section);
        if keys.is_empty() && distance(section) <= section.len().div_ceil(6) {
            near.push((distance(section), (*section).to_owned()));
        }
        for key in keys {
            let whole = format!("{section}__{key}");
            if typed == *key || typed.starts_with(&format!("{section}_")) || distance(&whole) <= 2 {
                near.push((distance(&whole), whole));
            }
        }
    }
    near.into_iter().min().map(|(_, key)| key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_near_miss_is_found_and_other_variables_are_left_alone() {
        for (typed, meant) in [
            ("catalog_retention", "catalog__retention"),
            ("catalgo_retention", "catalog__retention"),
            ("catalog____retention", "catalog__retention"),
            ("retention", "catalog__retention"),
            ("state_store_bucket", "state_store__bucket"),
            ("tokn", "token"),
            ("allow_share_state", "allow_shared_state"),
        ] {
            assert_eq!(meant_for(typed).as_deref(), Some(meant));
        }
        for typed in
            ["cluster", "token", "worker__slots", "catalog_service_host", "test_python", "version"]
        {
            assert_eq!(meant_for(typed), None, "{typed}");
        }
    }
}
