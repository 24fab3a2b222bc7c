SELECT address, min(block_number) AS block_number, count(*) AS logs, sum(n_data_bytes) AS bytes
FROM logs
GROUP BY address
