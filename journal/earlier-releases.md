# What an earlier release left, and three sites
