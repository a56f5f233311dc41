// How each format lays out one message of a link's batch.
#pragma once

#include "base/codec.h"
#include "link/framing.h"

namespace harborline::link {

void write_message(const Message& message, Format format, Writer& writer);
Message read_message(Format format, Reader& reader);

}  // namespace harborline::link
