//! DataFusion's functions that may be called, by their main names. Their aliases come with them.
//!
//! Before adding one, see whether it compares values (`exact/order.rs`), can overflow
//! (`exact/limits.rs`) or casts (`exact/casts.rs`).

use std::collections::HashSet;

use datafusion::execution::SessionStateBuilder;

const ANY_TYPE: &str = "\
    arrow_cast arrow_try_cast arrow_typeof cast_to_type coalesce greatest least nullif nvl nvl2
    try_cast_to_type";
const NUMBERS: &str = "\
    abs acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees exp factorial
    floor gcd isnan iszero lcm ln log log10 log2 nanvl pi power radians random round signum sin
    sinh sqrt tan tanh trunc";
const TEXT: &str = "\
    ascii bit_length btrim character_length chr concat concat_ws contains ends_with find_in_set
    initcap left levenshtein lower lpad ltrim octet_length overlay regexp_count regexp_instr
    regexp_like regexp_match regexp_replace repeat replace reverse right rpad rtrim split_part
    starts_with strpos substr substr_index to_hex translate upper uuid";
const BYTES: &str = "\
    decode digest encode md5 sha224 sha256 sha384 sha512";
const TIMES: &str = "\
    current_date current_time date_bin date_part date_trunc from_unixtime make_date make_time
    now timezone to_char to_date to_local_time to_time to_timestamp to_timestamp_micros
    to_timestamp_millis to_timestamp_nanos to_timestamp_seconds to_unixtime";
const LISTS: &str = "\
    array_add array_any_value array_append array_avg array_compact array_concat array_dims
    array_distance array_distinct array_element array_except array_has array_has_all
    array_has_any array_intersect array_length array_max array_min array_ndims array_normalize
    array_pop_back array_pop_front array_position array_positions array_prepend array_product
    array_remove array_remove_all array_remove_n array_repeat array_replace array_replace_all
    array_replace_n array_resize array_reverse array_scale array_slice array_sort array_subtract
    array_sum array_to_string array_union arrays_zip cardinality cosine_distance empty flatten
    generate_series inner_product make_array range string_to_array";
const STRUCTS_AND_MAPS: &str = "\
    get_field map map_entries map_extract map_keys map_values named_struct struct";
const SCALARS: [&str; 7] = [ANY_TYPE, NUMBERS, TEXT, BYTES, TIMES, LISTS, STRUCTS_AND_MAPS];

const AGGREGATES: &str = "\
    any_value approx_distinct approx_median approx_percentile_cont
    approx_percentile_cont_with_weight array_agg avg bit_and bit_or bit_xor bool_and bool_or
    corr count covar_pop covar_samp first_value grouping last_value max median min nth_value
    percentile_cont regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx
    regr_sxy regr_syy stddev stddev_pop string_agg sum var var_pop";
const WINDOWS: &str = "\
    cume_dist dense_rank first_value lag last_value lead nth_value ntile percent_rank rank
    row_number";
/// They compute their rows.
const TABLES: &str = "generate_series range";

pub fn is_in(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|listed| listed == name)
}

pub fn is_table_function(name: &str) -> bool {
    is_in(TABLES, name)
}

pub fn keep_listed(state: &mut SessionStateBuilder) {
    let scalars: HashSet<_> = SCALARS.iter().flat_map(|list| list.split_whitespace()).collect();
    state.scalar_functions().get_or_insert_default().retain(|it| scalars.contains(it.name()));
    state.aggregate_functions().get_or_insert_default().retain(|it| is_in(AGGREGATES, it.name()));
    state.window_functions().get_or_insert_default().retain(|it| is_in(WINDOWS, it.name()));
    state.table_functions().get_or_insert_default().retain(|name, _| is_in(TABLES, name));
    // They take lambdas, which the parser does not read.
    state.higher_order_functions().take();
}
