-- Messages sent to OP Stack chains, and the function that each calls there.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(address) AS messenger,
    hex(e.sender) AS sender,
    hex(e.target) AS target,
    CAST(to_uint256(substr(e.message_nonce, 3)) AS BIGINT) AS nonce,
    CAST(e.gas_limit AS BIGINT) AS gas_limit,
    hex(substr(e.message, 1, 4)) AS selector,
    e.message AS message
FROM (
    SELECT *, decode_event(
        'SentMessage(address indexed target, address sender, bytes message, uint256 messageNonce, uint256 gasLimit)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
