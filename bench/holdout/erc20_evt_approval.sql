-- The decoded table of every ERC-20 approval, which later models read.
SELECT
    block_number,
    transaction_hash AS evt_tx_hash,
    transaction_index AS evt_tx_index,
    log_index AS evt_index,
    address AS contract_address,
    e.owner AS owner,
    e.spender AS spender,
    e.value AS value
FROM (
    SELECT *, decode_event(
        'Approval(address indexed owner, address indexed spender, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
