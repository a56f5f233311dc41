#include "records/senders.h"

namespace harborline::records {

void Senders::identify(RecordedReport& report) {
  if (report.is_unbound) return;
  auto known = by_spelling_.find(report.vehicle);
  if (known == by_spelling_.end()) {
    const std::string name = spellings_.vehicles.add(report.vehicle);
    Sender sender = name != report.vehicle ? by_spelling_.at(name)
                                           : Sender{name,
                                                    spellings_.groups.add(report.group),
                                                    spellings_.makes.add(report.make),
                                                    report.station,
                                                    report.thinned,
                                                    report.profile,
                                                    report.gives_station,
                                                    report.gives_thinned};
    known = by_spelling_.emplace(report.vehicle, std::move(sender)).first;
  }
  const Sender& sender = known->second;
  report.vehicle = sender.name;
  report.group = sender.group;
  report.make = sender.make;
  report.station = sender.station;
  report.thinned = sender.thinned;
  report.profile = sender.profile;
  report.gives_station = sender.gives_station;
  report.gives_thinned = sender.gives_thinned;
}

}  // namespace harborline::records
