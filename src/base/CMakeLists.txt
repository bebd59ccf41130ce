qfence_add_library(base fmt::fmt tl::expected)
