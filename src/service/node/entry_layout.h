// How each format lays out one checksummed entry of a store's file.
#pragma once

#include <google/protobuf/message_lite.h>

#include "base/bytes.h"
#include "base/format.h"

namespace harborline::node {

Bytes wrap(const google::protobuf::MessageLite& message, Format format);
// Reads what `wrap` wrote in any format, and returns its size. 0 if `bytes` don't begin with all of that,
// undamaged.
std::size_t unwrap(ByteView bytes, google::protobuf::MessageLite& message);

}  // namespace harborline::node
