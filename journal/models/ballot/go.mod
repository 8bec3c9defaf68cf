module ballot

go 1.26.8
