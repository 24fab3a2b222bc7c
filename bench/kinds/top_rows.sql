SELECT block_number, log_index, transaction_hash, n_data_bytes
FROM (
    SELECT *, row_number() OVER (PARTITION BY block_number ORDER BY n_data_bytes DESC, log_index) AS place
    FROM logs
)
WHERE place <= 3
