// A whole report between programs. The packed Report is as 0.7.0 reads it, so the rest travels beside it.
// Each message that carries a report has these fields, under the same names.
#pragma once

#include "base/codec.h"
#include "model/report.h"
#include "schema/message.h"

namespace harborline::schema {

void put_report(const Report& report, auto& message) {
  message.set_report(field_of(encode(report)));
  message.set_sector_is_partial(report.sector_is_partial);
  message.set_is_cut_short(report.is_cut_short);
  message.set_own_class(raw(report.kind));
  if (report.ground.is_given()) message.set_ground(field_of(encode(report.ground)));
}

std::optional<Report> report_in(const auto& message) {
  auto report = decode<Report>(bytes_in(message.report()));
  if (!report) return std::nullopt;
  report->sector_is_partial = message.sector_is_partial();
  report->is_cut_short = message.is_cut_short();
  report->kind = enum_of(message.own_class(), ObjectClass::kUnknown);
  report->ground = decode<Ground>(bytes_in(message.ground())).value_or(Ground{});
  return report;
}

}  // namespace harborline::schema
