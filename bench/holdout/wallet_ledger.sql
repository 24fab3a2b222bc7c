-- A debit and a credit for each ERC-20 transfer, from which balances are summed.
WITH transfers AS (
    SELECT block_number, log_index, address AS token, e.from AS sender, e.to AS recipient,
           CAST(e.value AS DOUBLE) AS amount
    FROM (
        SELECT *, decode_event(
            'Transfer(address indexed from, address indexed to, uint256 value)',
            topic0, topic1, topic2, topic3, data
        ) AS e
        FROM logs
    )
    WHERE e.value > 0
)
SELECT block_number, log_index, token, sender AS wallet, -amount AS change
FROM transfers
WHERE sender <> 0x0000000000000000000000000000000000000000
UNION ALL
SELECT block_number, log_index, token, recipient AS wallet, amount AS change
FROM transfers
WHERE recipient <> 0x0000000000000000000000000000000000000000
