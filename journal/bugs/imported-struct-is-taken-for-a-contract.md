# A struct of an imported base is taken for a contract

- **Found by:** A lead from an independent test, reproduced here.
- **How it showed:** An event's topic is that of `Made(address)`, though an imported base declares `struct Pool`.
- **Cause:** The file also declares `contract Pool`, and the base is not in it.
- **Fix:** The item is refused if its contract uses the name as only a struct's can be: `Pool memory`, `Pool storage`, `Pool calldata` or `Pool({...})`.
- **What is left:** Without such a use, the file is the same if the base declares no such struct, which is the usual case: refusing it would refuse each `contract X is Ownable` that uses a type of its own file.
- **Tests:** `a_name_that_is_used_as_a_struct_is_not_taken_for_a_contract`, `known_issue_a_type_of_an_imported_base_shadows_a_contract_of_the_file`.
