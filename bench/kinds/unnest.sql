SELECT block_number, log_index, topic
FROM (SELECT block_number, log_index, unnest([topic1, topic2, topic3]) AS topic FROM logs)
WHERE topic IS NOT NULL
