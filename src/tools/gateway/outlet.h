#pragma once

#include "base/bytes.h"
#include "base/endpoint.h"
#include "base/ids.h"
#include "base/time.h"

namespace harborline::gateway {

// A shard's way to the world. No call may re-enter the shard.
class Outlet {
 public:
  virtual ~Outlet() = default;

  virtual void send(const Endpoint& to, ByteView datagram) = 0;
  virtual std::uint64_t random() = 0;
  virtual void locate(std::size_t member, SegmentId segment, Instant now) = 0;
};

}  // namespace harborline::gateway
