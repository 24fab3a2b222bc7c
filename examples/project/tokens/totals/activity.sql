-- One row for each token, over all blocks.
SELECT token, count(*) AS transfers, max(block_number) AS last_block
FROM tokens.transfers
GROUP BY token
