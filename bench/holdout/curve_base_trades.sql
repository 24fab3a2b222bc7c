-- Curve's part of a table of all DEX trades.
SELECT
    block_number,
    'curve' AS project,
    '1' AS version,
    address AS project_contract_address,
    e.buyer AS taker,
    CAST(e.sold_id AS INT) AS sold_id,
    CAST(e.bought_id AS INT) AS bought_id,
    e.tokens_sold AS token_sold_amount_raw,
    e.tokens_bought AS token_bought_amount_raw,
    transaction_hash AS tx_hash,
    log_index AS evt_index
FROM (
    SELECT *, decode_event(
        'TokenExchange(address indexed buyer, int128 sold_id, uint256 tokens_sold, int128 bought_id, uint256 tokens_bought)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
