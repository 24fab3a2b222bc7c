SELECT block_number, log_index,
    max(n_data_bytes) OVER (PARTITION BY block_number, address ORDER BY log_index ROWS 3 PRECEDING) AS peak
FROM logs
