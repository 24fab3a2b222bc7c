-- What each transaction burnt and tipped, in gwei.
SELECT t.block_number, to_timestamp(b.timestamp) AS block_time, t.transaction_hash,
       t.from_address AS tx_from, b.author AS builder,
       CASE WHEN t.transaction_type = 2 THEN 'dynamic' ELSE 'legacy' END AS pricing,
       CAST(t.gas_used AS DOUBLE) * b.base_fee_per_gas * 1e-9 AS burnt,
       CAST(t.gas_used AS DOUBLE) * (t.gas_price - b.base_fee_per_gas) * 1e-9 AS tip
FROM transactions t
JOIN blocks b ON b.block_number = t.block_number
