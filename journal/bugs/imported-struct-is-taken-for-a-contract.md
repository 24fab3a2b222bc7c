# A struct of an imported base is taken for a contract

- **Found by:** A lead from an independent test, reproduced here.
- **How it showed:** An event's topic is that of `Made(address)`, though an imported base declares `struct Pool`.
- **Cause:** The file also declares `contract Pool`, and the base is not in it.
- **Fix:** The item is refused if its contract uses the name as only a struct's can be: `Pool memory`, `Pool storage`, `Pool calldata` or `Pool({...})`.
- **What is left:** Without such a use, the file is the same if the base declares no such struct, which is the usual case: refusing it would refuse each `contract X is Ownable` that uses a type of its own file.
- **Tests:** `a_name_that_is_used_as_a_struct_is_not_taken_for_a_contract`, `known_issue_a_type_of_an_imported_base_shadows_a_contract_of_the_file`.

**Since 0.8.0** the guess is turned round. An item is refused if it takes a type from the file's top level while its contract has an imported
base, unless `new Pool(...)` proves the name a contract's. The hint asks for the base's source, or for `interface IBase {}` as the user's word.
Other items of the file still work. A file without any import was put together by hand, so its own declarations are that word. Both tests
above gave way to `a_type_that_an_unseen_base_could_shadow_is_refused_until_the_file_has_that_base`.
