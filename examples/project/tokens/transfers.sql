-- Every ERC-20 transfer.
-- rebundle: --abi ../abis/erc20.json
-- rebundle: --unique block_number,log_index
SELECT block_number, log_index, address AS token, e.from AS sender, e.to AS recipient, e.value AS amount
FROM (SELECT *, decode_event('erc20.Transfer', topic0, topic1, topic2, topic3, data) AS e FROM logs)
WHERE e IS NOT NULL
