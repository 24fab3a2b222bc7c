SELECT block_number, log_index,
    sum(n_data_bytes) OVER (PARTITION BY transaction_hash ORDER BY log_index) AS bytes_so_far,
    lag(address) OVER (PARTITION BY transaction_hash ORDER BY log_index) AS previous
FROM logs
