quorate_layer(storage quorate_replication quorate_os lib::openssl lib::zstd)
# Without this, GCC keeps the checksum's state in memory, which halves its speed.
set_source_files_properties(block.cpp PROPERTIES COMPILE_OPTIONS -funroll-loops)
