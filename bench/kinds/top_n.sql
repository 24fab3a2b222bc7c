SELECT block_number, address, logs, place
FROM (
    SELECT *, rank() OVER (PARTITION BY block_number ORDER BY logs DESC) AS place
    FROM (SELECT block_number, address, count(*) AS logs FROM logs GROUP BY block_number, address)
)
WHERE place <= 3
