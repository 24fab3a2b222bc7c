# An inherited struct was decoded as an address

**Found by:** An independent test of connectors.

**How it showed:** A run ended with none of 1,000 events.

**Cause:** A name was sought in its contract and then in the file, passing over the contract's bases.

**Fix:** Bases that the file declares are searched first, at any depth, also for `Contract.Type`.

**Test:** `an_inherited_type_shadows_one_that_is_outside_any_contract`

**Cost:** None.

## A base that the file imports

No reading of the file is right for both of these projects. They give `--abi` the same bytes, and differ only in a file that it does not get.
After `npm install solc`, this prints `address` and then `tuple` (solc 0.8.39):

```js
const solc = require("solc");
const main = "import {IBase} from 'base.sol'; contract Pool {} contract Factory is IBase { event Made(Pool a); }";
for (const body of ["", "struct Pool { uint32 id; }"]) {
  const sources = { "main.sol": { content: main }, "base.sol": { content: `interface IBase { ${body} }` } };
  const input = { language: "Solidity", sources, settings: { outputSelection: { "*": { "*": ["abi"] } } } };
  console.log(JSON.parse(solc.compile(JSON.stringify(input))).contracts["main.sol"].Factory.abi[0].inputs[0].type);
}
```

The logs cannot decide: a source may hold both projects' events, or neither's. A refusal would take the first project too, which is any
contract that inherits an imported `Ownable` and names an interface of its own file.
