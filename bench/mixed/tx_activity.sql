-- How much each successful transaction logged.
SELECT t.block_number, t.transaction_hash, t.to_address AS tx_to, t.gas_used,
       coalesce(a.events, 0) AS events, coalesce(a.transfers, 0) AS transfers, a.first_log
FROM transactions t
LEFT JOIN (
    SELECT block_number, transaction_index, count(*) AS events, min(log_index) AS first_log,
           sum(CASE WHEN topic0 = 0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef THEN 1 ELSE 0 END) AS transfers
    FROM logs
    GROUP BY block_number, transaction_index
) a ON a.block_number = t.block_number AND a.transaction_index = t.transaction_index
WHERE t.success
