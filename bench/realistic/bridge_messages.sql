-- Messages sent to rollups, each with its call.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(address) AS messenger,
    hex(e.sender) AS sender,
    hex(e.target) AS target,
    substr(hex(e.message), 1, 10) AS selector,
    hex(e.message) AS message,
    uint256_to_text(e.message_nonce) AS nonce,
    CAST(try_uint256_to_decimal(e.gas_limit) AS BIGINT) AS gas_limit
FROM (
    SELECT *, decode_event(
        'SentMessage(
            address indexed target, address sender, bytes message, uint256 messageNonce,
            uint256 gasLimit
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
