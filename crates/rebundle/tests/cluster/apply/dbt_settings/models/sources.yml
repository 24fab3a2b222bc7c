version: 2
sources:
  - { name: chain, schema: raw, tables: [{ name: numbers }] }
  - { name: ethereum, database: ethereum, schema: raw, tables: [{ name: logs }] }
  - { name: base, database: base, schema: raw, tables: [{ name: logs }] }
