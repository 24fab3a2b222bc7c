SELECT a.block_number, a.log_index, a.address, b.address AS next_address
FROM logs a JOIN logs b ON a.transaction_hash = b.transaction_hash AND b.log_index = a.log_index + 1
