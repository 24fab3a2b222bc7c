version: 2
sources:
  - name: chain
    schema: raw
    tables:
      - name: numbers
models:
  - name: doubled
    columns:
      - name: n
        data_tests: [not_null]
