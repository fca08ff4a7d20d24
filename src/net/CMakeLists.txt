quorate_layer(net quorate_resp quorate_os lib::openssl lib::uring)
