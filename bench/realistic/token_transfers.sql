-- Every ERC-20 transfer, with its exact amount as text.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(address) AS token,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    uint256_to_text(e.value) AS amount
FROM (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
