SELECT block_number, log_index, address,
    row_number() OVER (PARTITION BY address ORDER BY block_number, log_index) AS nth
FROM logs
