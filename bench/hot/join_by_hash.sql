SELECT l.block_number, l.log_index, l.address, t.from_address, t.gas_used
FROM logs l JOIN transactions t ON l.transaction_hash = t.transaction_hash
