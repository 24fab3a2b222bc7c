//! One function's text for several chains or contracts: `--param` and `--namespace`.

use rebundle_testkit::numbers;

#[test]
fn a_parameter_is_bound_as_a_number_bytes_or_text_and_never_read_as_sql() {
    let cluster = crate::with_numbers("", 1);
    cluster.write(
        "f.sql",
        "select block_number, n -$by as n, $text as text, $code as code, $hex as bytes, '$text' as quoted \
         from numbers where n = 1 and to_uint256(n) < $wide",
    );
    let (wide, text) = ("9".repeat(60), "x' or 1=1 -- $by");
    let run = format!(
        "run f.sql --into t --param \"text={text}\" --param code=007 --param hex=0xAb01 --param wide={wide}"
    );
    cluster.ok(&format!("{run} --param by=-2 --id first"));
    let columns = ["n", "text", "code", "bytes", "quoted"];
    assert_eq!(cluster.rows("t", &columns), [["3", text, "007", "ab01", "$text"]]);
    cluster.ok("redo first --into again");
    assert_eq!(cluster.rows("again", &columns), cluster.rows("t", &columns));

    cluster.ok(&format!("{run} --param by=5 --id second"));
    assert_ne!(cluster.status("first").digest, cluster.status("second").digest);
    cluster.run(&format!("{run} --param by=5 --id first")).exits(2);
    cluster.run(&run).exits(2).says("`$by` has no value");
    cluster
        .run(&format!("{run} --param by=1 --param bye=1"))
        .exits(2)
        .says("does not use the parameter `bye`");
    cluster.run(&format!("{run} --param by=1 --param by=2")).exits(2).says("twice");
    cluster.write("f.py", "def transform(batch):\n    return batch\n");
    cluster
        .run("run f.py --from numbers --into t --param a=1")
        .exits(2)
        .says("takes no parameters");
}

#[test]
fn a_namespace_holds_every_bare_name_with_no_fallback() {
    let cluster = crate::with_numbers("", 2);
    cluster.run("run double.sql --into t --namespace base").exits(2).says("`base.numbers`");
    cluster.import_numbers("base.numbers", 1..2);
    cluster.ok("run double.sql --into t --namespace base --id base");
    assert_eq!(cluster.numbers("base.t"), numbers([1], |n| n * 2));
    cluster.run("table t").exits(2);
    cluster.ok("run double.sql --into t --id plain");
    assert_ne!(cluster.status("base").digest, cluster.status("plain").digest);
    cluster.ok("redo base --into again");
    assert_eq!(cluster.numbers("again"), numbers([1], |n| n * 2));

    cluster.write(
        "f.sql",
        "select a.block_number, a.n + b.n as n from numbers a \
         join (select n + 10 as n from default.numbers) b on a.n = b.n",
    );
    cluster.ok("run f.sql --into default.sums --namespace base");
    assert_eq!(cluster.numbers("sums"), numbers([1], |n| n * 2));
}
