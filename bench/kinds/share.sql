SELECT block_number, log_index, count(*) OVER (PARTITION BY transaction_hash) AS siblings FROM logs
