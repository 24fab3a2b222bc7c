SELECT block_number, log_index, address, transaction_hash
FROM logs
ORDER BY address, block_number, log_index
