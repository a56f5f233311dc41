# Two Unicode forms of one name

A vehicle's id is a hash of its name's bytes, and a group's likewise. Some systems save `ü` as one character and others as
two. Nobody can see the difference, but a fleet listed from two such files had two groups, whose vehicles then counted as
independent witnesses of each other, and `revoke` could miss a vehicle whose name was typed correctly.

| option | why not |
| --- | --- |
| hash the composed form | a vehicle enrolled in the other form gets a new id, and so a clean dossier |
| compose names on enrolment | a recording in the other form then names another vehicle, with no group |
| refuse the decomposed form | the operator can't see what to mend |

So the form that is enrolled first stays as it is, and the registry maps other forms to it wherever an operator gives a
name. No stored id changes. The first two were rejected on paper. Names in a recording are still taken byte for byte, since
a program writes them.
