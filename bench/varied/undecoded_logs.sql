-- The logs that the main decoders leave, to find what to decode next.
SELECT
    block_number,
    log_index,
    hex(address) AS contract,
    left(hex(topic0), 10) AS event_prefix,
    CASE
        WHEN topic3 IS NOT NULL THEN 3
        WHEN topic2 IS NOT NULL THEN 2
        WHEN topic1 IS NOT NULL THEN 1
        ELSE 0
    END AS indexed_arguments,
    CAST(n_data_bytes AS INT) / 32 AS words,
    data
FROM logs
WHERE topic0 NOT IN (
    0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef,
    0x8c5be1e5ebec7d5bd14f71427d1e84f3dd0314c0f7b2291e5b200ac8c7c3b925,
    0x1c411e9a96e071241c2f21f7726b17ae89e3cab4c78be50e062b03a9fffbbad1,
    0xd78ad95fa46c994b6551d0da85fc275fe613ce37657fb8d5e3d130840159d822,
    0xc42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67
)
