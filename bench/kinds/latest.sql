SELECT DISTINCT ON (block_number, address) block_number, address, log_index, data
FROM logs
ORDER BY block_number, address, log_index DESC
