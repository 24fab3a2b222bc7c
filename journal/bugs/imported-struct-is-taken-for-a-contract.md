# A struct of an imported base is taken for a contract

- **Found by:** A lead from an independent test, reproduced here.
- **How it showed:** An event's topic is that of `Made(address)`, though an imported base declares `struct Pool`.
- **Cause:** The file also declares `contract Pool`, and the base is not in it.
- **Fix:** None. The file is the same if the base declares no such struct, which is the usual case: refusing it would refuse each `contract X is Ownable` that uses a type of its own file.
- **Test:** `known_issue_a_type_of_an_imported_base_shadows_a_contract_of_the_file`.
