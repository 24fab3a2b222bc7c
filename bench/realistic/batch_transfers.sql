-- A row for each token in an ERC-1155 batch.
SELECT
    block_number,
    log_index,
    tx_hash,
    collection,
    sender,
    recipient,
    uint256_to_text(id) AS token_id,
    try_uint256_to_decimal(amount) AS quantity
FROM (
    SELECT
        block_number,
        log_index,
        hex(transaction_hash) AS tx_hash,
        hex(address) AS collection,
        hex(e.from) AS sender,
        hex(e.to) AS recipient,
        unnest(e.ids) AS id,
        unnest(e.amounts) AS amount
    FROM (
        SELECT *, decode_event(
            'TransferBatch(
                address indexed operator, address indexed from, address indexed to, uint256[] ids,
                uint256[] amounts
            )',
            topic0, topic1, topic2, topic3, data
        ) AS e
        FROM logs
    )
    WHERE e IS NOT NULL
)
