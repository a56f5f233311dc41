// A report in fixed point: 31 bytes, and 7 to 20 for each object, so that at least 48 fit one datagram
// beside a certificate.
#pragma once

#include "base/codec.h"
#include "model/report.h"

namespace harborline::wire {

// The report must be free of faults. Release 0.6.0 reads none that has its ground.
void write_report_as(ObjectClass own, const Report& report, Bytes& out, bool with_ground = false);
inline void write_report(const Report& report, Bytes& out, bool with_ground = false) {
  write_report_as(report.kind, report, out, with_ground);
}

// False unless the bytes are exactly one report that is free of faults.
bool read_report(ByteView bytes, Report& report);

}  // namespace harborline::wire
