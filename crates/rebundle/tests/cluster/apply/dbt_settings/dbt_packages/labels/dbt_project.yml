name: labels
version: "1.0"
